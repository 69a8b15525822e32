# Stalled readers locked other users out

**Found by.** An independent test of overload and extreme input, by a model.

**Symptoms.** One user's 128 unread responses on each node got every other user's query refused for five minutes. And
three stalled readers of large results made a query that fits an idle node fail with 413, so `cbb` tried no other node.

**Causes.** The slots of open queries and parts were plain semaphores. The memory limit belongs to the process, and whichever
query noticed that it was reached was called too large.

**Fix.** A full `SlotPool` still admits a user below an equal share. A query that finds no space is too large only if others
held under a sixteenth of that space, at its start and at its end. Otherwise it gets 503 with a retry time, and every reader that has
accepted nothing for 10 s loses its response. Without that, stalled readers on all nodes would outlast the client's retries.

A fixed reserve of slots would keep the limit exact, but a few users would use it up too.

**Cost.** With *n* users who all stall, the open queries can reach the limit times 1 + 1/2 + ... + 1/*n*. A query that is too large
for any node is retried for 30 s while the nodes are short of memory. A pager that is left open can lose its response then.

**Tests.** `answers_a_user_while_another_holds_all_open_queries`, `retries_a_query_for_which_stalled_readers_leave_no_memory`.
