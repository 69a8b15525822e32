# A rare best-effort message makes the node's whole run incomplete

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** A bumper had published once before the node started. Its next message turned all the time since into `overflow`.

**Cause.** The node sees only that its first message has the number 2.

**Fix.** None exists for an unchanged publisher. A best-effort writer sends no heartbeats, and discovery carries no sequence
number. So the node receives the same packets whether message 1 preceded its start, or was sent at any later time and lost. A
shorter span would cover a lost collision in the second case. A reliable publisher avoids it.

**Test.** `test_known_issue_rare_best_effort_message_uncovers_earlier_time` is expected to fail.
