# A client of the previous release wrote bundles that never verify

**Found by.** An independent test of the clients, by a model

**Symptom.** `cbb export` of b6ae856 exited 0 against upgraded nodes, and its bundle was not authentic. From reading the
code, the reverse pair did the same.

**Cause.** The client wrote its own version byte before the sections that the node had signed.

**Fix.** The client writes the version that the node states. An earlier client always writes 2, so it gets 409 with the
upgrade step. Serving it version 2 would sign claims that version 3 corrects, and tolerating the byte would let a changed
file verify. `POST /v1/export` works for every client.

**Test.** `client_of_an_earlier_bundle_version_gets_a_rendered_answer_or_the_upgrade_step` and
`bundle_of_an_earlier_node_starts_with_its_version`.
