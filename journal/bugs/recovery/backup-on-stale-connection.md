# A backup called a healthy node unreachable

**Found by.** One failure of `nodes_register_their_keys_again_after_a_rollback` under load.

**Symptom.** `cbb backup` exited 3, and its file gave a running node a new key.

**Cause.** Found by reading. After the rollback, nodes connect with their former keys. Once the current key is registered again, a peer
closes such a connection at its next request, and calls fail for 100 ms. The backup took one failed call as a node that does not answer.

**Fix.** It repeats the call after a failed connection, for up to 2 s.

**Cost.** A backup beside a stopped node takes 2 s longer.

**Test.** `retries_a_call_whose_connection_has_a_retired_key`.
