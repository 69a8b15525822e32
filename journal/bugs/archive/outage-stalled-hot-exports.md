# An archive outage stalled exports of hot windows

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** With S3 answering 503, an export of a new window through a follower had not ended after 30 s.

**Cause.** A round holds a roster's bytes only when they change, so every proof read an old round from the archive.

**Fix.** The prover encodes the roster from the registry, and uses it if it has the committed digest. A roster that has
changed since the window was logged with that change, and is read from its round as before.

**Test.** `every_node_exports_a_witnessed_hot_window_during_an_outage`.

**Cost.** One encoding of the site's roster per proof.
