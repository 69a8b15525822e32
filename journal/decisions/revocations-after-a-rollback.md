# Revocations after a rollback

## Problem

A rollback revives the credentials that were revoked in the lost period. An open gap refuses earlier tokens, but not those of administrators, so a
[revoked administrator](../bugs/access/rollback-revived-administrator.md) had full access. The same held for every role before the gap was detected,
and for the key of a removed node.

## Options

| Option | Result |
|---|---|
| Refuse every earlier token in an open gap, and recover with a node's key | It does nothing before the detection, or against a removed node's key. Every documented recovery would need a shell on a node. Rejected |
| Commit the archived revocations at the check of the era | Chosen for tokens, robots' keys and holds. Alone it leaves the time before a leader exists, and a node that is cut off. A removal cannot be committed while the node has shards |
| Each starting node reads the archive itself | Chosen for tokens and node keys. It needs no leader, and reuses the list of revocations that peers have reported |
| Refuse all tokens until the archive has been read | An outage of the archive after a power loss would stop every investigation. Only the routes that disclose private keys are refused |
| Put the revoked digests in each marker | It changes a released format that robots store too. Revoking an administrator writes a whole copy of the state instead |
| Record the issuing token's digest in each token | It changes a released type. The creator's name and the creation time select the same tokens, and at worst also those of a namesake |

The cascade runs in the state machine, and only at the first application of a revocation. A list of tokens that the proposer computes would miss one
that is created meanwhile, and a repeated cascade would revoke the tokens of a successor with the same name.

If the lost history has replaced or removed the key of every member, none is refused, since no credential might be left.

## What remains

Without an archive, or while it is unreachable, the cluster cannot tell a revoked administrator's token from the valid one. It can then read events
and change the registry, and without an archive it can take a backup. Requiring a node's key for that backup was considered, and gains nothing while the
same token can accept the gap. The tokens that it creates end with the import, and the audit log has its other acts.

**Two executions (K75).** Every node is stopped and copied at the time T. In the first execution the nodes start, a token is revoked, and every machine returns to its copy. In the second they only start later.
Without an archive or a witness, and until a robot that saw the revocation connects, each disk and each request is the same in both. The token must work in the second, since it can be the only administrator's.
The generation beside each identity file does show a rollback of only the data directories, but not which token was revoked.

**Two executions (K88).** A backup is a copy of the control state, which each node's disk has too. In the first execution, an operator restores from a backup that precedes a node's removal, and needs the archive's
later copies for the revocations and holds since then. In the second, the holder of the removed disk builds the same backup from it. Both present the same key, so a rotation that stops the second also stops the first.
A fix needs a key that backups have and nodes lack, which is a new format of the backup and of the archived copies. Until then, replacing the archive's credentials keeps those copies from that holder.
