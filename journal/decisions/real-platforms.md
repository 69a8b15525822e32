# Service managers, networks and outside services

Public reports about similar systems gave a list of failures, most of which `cbb` had too. These are the choices where there was more than one.

| Failure | Choice | Rejected |
|---|---|---|
| A full log pipe blocks the runtime's threads | A bounded queue and one thread, for services only | `tracing-appender`: its guard prints to stdout when the flush times out, which can be the same pipe. A queue for commands too: their warnings would overtake their output |
| An unanswered upload holds a lock for 600 s | Our own transport, which counts the bytes that the connection takes | A timeout by size: a silent store would still hold a large object for minutes. reqwest's read timeout: it includes the upload |
| All nodes get new addresses | `[moved_addresses]`, applied where connections are opened, so it also covers the seeds. Later, `cbb node update` was [made to work without a majority](../bugs/replication/moved-nodes-could-not-be-updated.md) | Editing the control state offline: three copies would have to change alike |
| The operator's certificate | A listener of its own | Choosing by SNI: if that certificate names a node's host, every invitation and `client.toml` stops working |
| Claims only in UserInfo | The credential carries the access token, and a node asks the provider | Only the `claims` parameter, which is optional for providers. A session: login works without a majority today |
| RSA-PSS | The `rsa` crate, for verification only | aws-lc: it accepts only a salt as long as the digest, and OpenSSL 3.0 uses the longest. Our first test had chosen the digest's length, and passed |

The first transport sent no body with any upload. `HttpRequestBody::is_empty` of object_store 0.14 is inverted for a `PutPayload`, and our test had used plain bytes.

## Silent jobs

A periodic job logged its failure and went on, and only the transparency log had a record of its own. `JobMonitor` replaces that record for all jobs. A handle removes its problem when it is dropped,
so a job that ends with its leadership or its shard cannot leave one behind. Counting warnings in the log was rejected: it cannot tell when a failure has ended, and does not see a run that hangs.

## Founding a cluster without a person

| Option | Outcome |
|---|---|
| Generate all identities ahead, into one Secret | Rejected: every pod could read every node's key |
| A route that hands out join tokens for a shared password | Rejected: a new route without a trusted certificate |
| A secret with the API's authority, and the seed of one ordinary join token per host | Chosen. Every node holds that authority anyway, and the join is the existing one |
