# A small export waited for another user's large ones

**Found by.** A test of slow machines, by a model.

**Symptom.** Beside six large exports of one user, another user's small export took 15 to 22 times as long as on an idle cluster.

**Cause.** Only the admission and some reads were shared by user. The query threads had one queue, and all users' reads of records and margins had one turn on a replica.

**Fix.** Those reads name their user. Each thread pool has a queue for each user, and a user without a running job gets a further thread. See [the decision](../../decisions/query-admission.md#users-share-the-threads).

**Cost.** With several users, up to twice as many query threads run. The node protocol changes.

**Tests.** `starts_the_job_of_a_second_user_beside_long_ones_and_at_most_doubles_the_threads`, `serves_users_in_turn_on_one_thread_while_it_pauses`.
