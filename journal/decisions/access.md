# Access

## Problem

Investigations matter most during an outage, so authentication and the audit log must work without a Raft majority. Both must still
hold against a user who looks where they should not.

## Decisions

None of the alternatives was built; the requirement above decided each.

| Decision | Alternative | Why, and the cost |
|---|---|---|
| Nodes check tokens against their own copy of the control state | Ask the leader | Works in an outage. A node that is cut off accepts a revoked token until it reconnects |
| An OIDC ID token is the credential | Sessions in the control state | No write at login. A login ends with its ID token |
| One signed audit chain per node process, with heads committed later | Audit entries in Raft | Queries need no majority, and an old disk cannot fork a chain. A node's owner can remove entries for about a second |
| A robot spends a one-use token on its own key | The operator generates 6,000 keys | No private key leaves a robot |

## Faults found afterwards

| Fault | How it showed | Fix |
|---|---|---|
| A site's investigator got other sites' payloads as cited context | The promise check | Those payloads are redacted in queries, bundles and reports. Refusing the query would let one citation block an investigation, and dropping the event would break its order |
| `explain` showed what a robot had recorded at its previous site | Review: the scope was checked per robot | It is checked per event, by its interval |
| A misspelled `--redact-type` disclosed the payloads | Review: only robot names were checked | A type that matches no event is refused. A standing list of types must therefore be trimmed to the bundle |
| Three freshly joined nodes were `up` while the first was still the only Raft voter, and losing its disk then stopped the control plane | The bootstrap test, once joining had become fast enough | Three live nodes are ready only when no single one holds every vote |
| After a power loss on all nodes, `cbb audit` reported tampering for ever | The promise check, once | See below |

An audit head was committed as soon as one node had its entry, and after a restart even if that file was never synced. Losing that
copy then looks exactly like truncation. The failing run was not reproduced, so both paths were closed: a head is committed only after
two nodes have synced it. The earlier test had waited for repair before it removed the writer's disk, which hid the gap.

## Spreadsheets

A four-robot list was saved in 71 ways: other delimiters, encodings, line ends, title rows and damaged cells. 49 gave the same robots,
11 were refused with a message that names the cause, and in 11 a cell's text had been changed and was read as typed. None was misread. A site in
another letter case is not guessed; it is refused as unknown when the tokens are created.
