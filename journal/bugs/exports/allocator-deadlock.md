# `cbb query` deadlocked in the allocator

**Found by** an independent test of overload, by a model: 14 of 760 queries of 48 MiB never exited, on 24 CPUs.

**Cause.** `query` and `verify` installed custom jemalloc extent hooks, to ask for huge pages (streaming-exports.md). With custom
hooks, jemalloc fetches the thread's state while it holds an arena's lock. A thread that had never allocated, and freed a block as
it ended, created that state there and took the same lock again.

**Fix.** The hooks are deleted. jemalloc's own `thp` option is read before the command is known, and would also round up the
agent's heap, so it is not used.

**Cost.** The hooks had taken a large JSON query from 376-501 ms to 354-418 ms, on a kernel that gives huge pages only on request.

**Test.** No test can force the deadlock's order. `investigation::allocator::query_installs_no_extent_hooks_for_huge_pages`
checks the mappings of a running query for the hooks' effect, and fails on b6ae856.
