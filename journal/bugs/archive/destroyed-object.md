# A destroyed object was no loss, and its last copy was refused

**Found by.** Independent tests of clients' requests and of the operator's tools, by a model.

**Symptom.** The events of a deleted object stayed `replicas_unavailable` for ever. A robot that still had them could upload
neither those nor any later event.

**Cause.** The extent stayed in every index. It counted as held, and a resent record could not be compared with it.

**Fix.** An extent is destroyed if no version of its object has its root, even with the parity. A failed request or a bad
sector proves nothing. A scrub, or a record that meets such an extent, commits a `recorder_loss` finding, and each replica
then drops the extent. The range is an ordinary hole, which a robot, a salvage or a lagging replica can fill. The catalogue
is unchanged, so a scrub imports the extent again if its file returns. Declaring it replaced was rejected, because garbage
collection would have deleted a returned file. A query declares nothing: it can meet an archive that is still being copied.
If only some blocks are destroyed, the extent stays for the sake of the others, its span stays `replicas_unavailable`, and a
copy of those blocks is kept on another branch.

**Test.** `history/losses.rs` of the end-to-end tests, and `losses.rs` of the archive's.

**Cost.** A duplicate of archived entries reads one page of the archive before it is acknowledged; in an outage it is
acknowledged after that read fails.
