# A late event of an ended loss still has no lower bound

A library wakes at second 60 with an event of second 10, and was declared lost from second 9 to 15. The span is named, but no query or erasure of second 10 selects the event (K79). These options were examined by reading, and none was built.

| Option | Why it fails |
|---|---|
| Declare a loss from second 10 | Every declaration runs until its entry, so it withdraws the final coverage from second 15 to 60 |
| Let the reader use the first declaration | It is in another segment, so the bound would depend on what a route loads. No index would lead from second 10 to the event |
| A `cbb.loss:N` with a mark that gives a bound and no span | The index needs no change, and the verifiers need a new version of the bundle. But an event's `latest` is always its entry's, so the event would span second 10 to 60. It would then be added to the final answer of second 30, and could change that robot's location there |
| The same with an upper bound | This is correct. It needs events whose `latest` precedes their entry's, in the matching, the location, the order, the search and both verifiers |

The third option would suffice for K106, where the event is not older than the last watermark, so that no answer of its span is final yet.
