# An expired copy of a deleted event had a revocation mark

**Found by** the simulation (K118).

**Symptom.** A robot with a revoked key sent deleted events again. Once that copy had expired too, its headers were listed as `after_revocation`.

**Cause.** A read omits such a copy while it is withheld. Its own expiry replaces the earlier range of the set, so that it is no longer withheld.

**Fix.** A read also omits an entry of a revoked key for which every rule has expired, if the sealed stream has its sequence and its wall time precedes the revocation.
A `retained` entry is still listed, because it can be the only copy of a fork's.

**Cost.** None for a chain without entries of a revoked key.

**Test.** `expired_copy_of_a_deleted_event_is_not_marked`.
