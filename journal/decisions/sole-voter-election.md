# An emptied first node elected itself

## Problem

The test that empties the first node of a young cluster hung in 4 of 12 concurrent runs. That node reported a fleet of one node,
and Raft then panicked on a conflicting log. Its peers' snapshot was still the first one, which names it as the sole voter. The
voting gate refuses a node's own candidacy where vote requests are sent, and a sole voter sends none.

## Options

| Option | Hung runs | Outcome |
|---|---|---|
| Wait for silent seeds that the log does not know. This guessed that the probes had failed | 2 of 24 | Wrong guess; removed |
| Hold no election until the log has reached the floor | 0 of 36 | Chosen. With several voters, the gate refused such a candidate anyway |
