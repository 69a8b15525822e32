# An import revived the neighbours of a held entry

**Found by** independent tests on real processes (K115).

**Symptom.** One disk had deleted whole entries, and a hold that its history did not know cited one of them. If an older disk was imported afterwards,
every earlier payload was served again. In the other order they stayed expired.

**Cause.** After the first import the cited entry was a `recorder_loss`. A hold with lost entries keeps everything that can precede its window, and the
import took that for what the hold needs. So it dropped those expiries for good. The first guess, that the hold was widened to a tombstone, was wrong: an import brings none.

**Fix.** An import drops only the expiries of what a hold is known to need. If the hold's window lacks entries that are lost or that another history
has deleted, the earlier expiries stay deferred. So do those of a hole that has a held entry, since only its records show the segments. The end of each
import starts a new evaluation.

**Cost.** If the entries never return, those payloads are withheld and stay on disk until the hold is released. Before, they were served. Each primary
evaluates the hold again after 30 s, or after 20 times the duration of the evaluation.

**Test.** `deleted_neighbours_of_a_held_entry_stay_expired_in_any_order` and `deleted_window_of_a_hold_returns_with_its_causes_in_any_order`.
