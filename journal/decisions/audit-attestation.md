# Attesting the audit log

## Problem

A node that reaches no peer serves requests with one copy of their audit entries. Its peers probed it every 400 ms, and inferred from
the answers, from refused connections and from a counter on its disk whether such entries could exist. Seven entries of this journal
(`audit-gap-*.md`, [false-audit-gap-after-restart.md](../bugs/audit-log/false-audit-gap-after-restart.md), [audit-of-an-isolated-node.md](../bugs/audit-log/audit-of-an-isolated-node.md)) are fixes of that inference, and three bugs remained:

- A firewall that rejects looks like a stopped process, so a node that served behind one and was then declared lost left no trace.
- A machine that was rolled back and started before its peers found nobody who knew a later counter.
- A restart within 10 s of a disk's replacement gave a false gap.

The first has no fix by observation. The peers see the same in a run where the node is stopped and in one where it serves.

## Options

| Option | Result |
|---|---|
| More observers, or a faster counter | Narrows the second and third bug, and leaves the first |
| Always require two copies | No entry is lost, but a lone node no longer answers, which the fault model promises. It is now the setting `http.min_audit_copies = 2` |
| Store the log as ordinary robot chains | Removes code, but a lone node still has the only copy |
| **The process attests its own periods** | Chosen. Nothing is inferred, so a period is either attested or listed |

## Design

A process commits `AttestAudit` together with the heads that cover the period, in one atomic command. It does so at its start, every minute, at
its shutdown and before its node's removal. A listing needs no commit: each node states its open period and its heads in the call that
already fetched the heads.

- An attestation ends before a batch that is still being stored, because that batch's acts can yet be performed.
- The period's start is derived from the monotonic clock, and it is committed only under a confirmed wall clock. A node whose clock is an hour
  behind would otherwise attest an hour in which it did not run.
- Two attestations join only if both clocks advanced alike. A machine that resumes from a memory snapshot thus leaves a hole.
- A draining node refuses single copies, and the drain waits until it has attested that. The first version lacked this, and a node that was
  drained, switched off and removed gave exit status 3 for ever.
- A process whose disk is full keeps an entry that only one peer has stored in memory, and sends it again until it is committed. The simulation
  found that the first version lost such an entry with that peer's disk.
- The first version omitted the downtime between two processes that required two copies. An independent check, by a model, hid a query there in two ways: with a process that had
  the other setting, and by rolling back both nodes that had the entry. Every downtime is now listed. A clone of a running node stays undetectable, since the original attests truthfully.
- Attestations are in the control state, so a rollback of all nodes loses them with the entries, and the period becomes unverified by itself.

## Cost

`cbb audit` cannot tell a crash and restart from a rollback of the whole machine, so both give an unverified period and exit status 0, and
`--strict` gives 3. Earlier, the rollback gave 3 if a peer that had seen a later counter was running. In exchange, a node that is killed and then
declared lost now always gives 3, where refused connections had excused it.

The probes, five calls a second for each node, and a file sync every 10 s are gone. One command a minute for each node replaces them.
