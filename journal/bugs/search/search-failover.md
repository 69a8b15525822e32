# A search on a terminal stayed with a cut-off node

**Found by.** An independent check of clients' requests under faults, by a model

**Symptom.** With two healthy nodes, `cbb search` missed a saved collision and said `replicas_unavailable`.

**Cause.** A response with progress lines starts before its answer exists, so it has no `cbb-degraded` header. That header
also ignored the reasons of the scan.

**Fix.** The command repeats a degraded search without progress, and the header includes the scan. In an outage a search is
therefore tried on each node, like a query.

**Test.** `search_on_a_terminal_fails_over_from_an_isolated_node`.
