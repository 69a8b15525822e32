# Damage in the archive stopped the event stream

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A cursor from before a damaged or destroyed object reported no gap, and delivered no later event of that shard.

**Cause.** A replica's failed read counted as a replica that had not answered, for events and for the log's records.

**Fix.** A replica says when the archive's copy is damaged. The stream then reports `absent` or `log_unreadable`, and continues. The log's
writers still wait, because the file can be copied back. An archive that does not answer remains a delay.

**Cost.** A reader that has passed a `log_unreadable` gap does not return to it if the file comes back.

**Test.** `history/stream_damage.rs`.
