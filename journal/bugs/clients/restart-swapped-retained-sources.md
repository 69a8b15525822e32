# An agent's restart swapped two processes' retained sources

**Found by.** An independent test of the clients, by a model.

**Symptom.** Two workers with equal command lines recorded a retained value under the default source. After a clean restart of the agent, one's new value replaced the other's, and its own old value was listed as in force.

**Cause.** Instance numbers followed the order of connection, and ended with the connection.

**Fix.** A clean shutdown saves the connected processes' numbers in `peers.json`, and each is reserved until its process returns or ends. At first every running process kept its number, so a predecessor that had closed its recorder kept its value in force, as an independent test of the fix, by a model, showed. A crash ends all retained values anyway. After one, a confirmation under the default source can still reach the other worker's value.

**Test.** `process_keeps_its_instance_number_across_restarts_until_it_ends`.
