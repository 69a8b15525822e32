# A client 40 ms away

**Problem.** A standard export took 0.13 s beside the cluster and 0.70 s at a round trip of 40 ms with an MTU of 1,500. The target is 0.5 s.
A trace of the client's system calls showed three round trips for the plan, three for the parts' connections, and about ten of slow start on nine connections.

**Method.** Twelve idle nodes and `cbb export` of 40 robots for 30 s, 33 MB, on a quiet 32-core machine. The client is in another network namespace, and a
program forwards each packet between two TUN devices after 20 ms. The kernel uses BBR. Each cell lists the medians of three clusters, of three to five exports each.

| Version, in commit 8d2bffc4 | Median, ms |
|---|---|
| bad920cf, alternating with the others | 702, 698, 675 |
| None of the three changes | 685, 680, 698 |
| Only smaller parts: 35 in place of 9 | 658, 636, 685 |
| Only the connections that open beside the plan | 703, 668, 705 |
| Only 1 MiB of padding, sent at once | 741, 716, 739 |
| All three | 700, 669, 711 |

**The target is missed, and together the changes gained nothing on an idle cluster.**

- The client opens a connection with a health check, which takes three round trips where the handshakes take two. On an idle cluster the tickets
  arrive 60 ms after the hint, so those connections are not ready. The hint is for a busy cluster, where the tickets took 130 ms in the median at full size.
  A connector of our own could save that round trip; the HTTP library has no call that only connects.
- The padding took five round trips, and the evaluation less than two, so the result waited behind it. It now follows the pace of slow start, and ends with the evaluation.
- Smaller parts saved one round trip, and not the expected two. The last 30 MB arrived at about 150 MB/s, which is probably the limit of the forwarding program.
  At that rate, 33 MB alone take 0.22 s.
- The plan's own sections were 7.9 MB of the 33, on one connection.

**Second measurement**, on commit 1b9f4a02, with paced padding and own sections of 1.6 MB. Each cell lists the medians of two clusters, of five exports each.
The second column starts the client's receive buffers at 4 MiB; without that, those exports took 1.3 to 3 s in every version.

| Version | MTU 1,500 | MTU 60,000 |
|---|---|---|
| None of the three changes | 744, 731 | 458, 467 |
| Only smaller parts | 674, 707 | 459, 473 |
| Only the connections | 727, 703 | 456, 468 |
| Only the padding | 747, 724 | 463, 476 |
| All three | 698, 682 | 462, 472 |

The target is still missed. The padding now costs nothing, and gains nothing on an idle cluster. It and the hint are meant for a long evaluation. At full size the median
from the headers to the last byte fell from 403 to about 140 ms, but the plan's own sections shrank between those two runs, so neither change is shown to gain by itself there.

**Why the node decides.** The client knows neither its segment size nor its round trip before its first request. The node reads both from `TCP_INFO` when it accepts
the connection. The duration of the TLS handshake would be portable, but an overloaded node would then take every client for a distant one, and add handshakes.

**Late parts.** A part was hedged after three times the duration of another, which is about 0.9 s for a distant client. It is now hedged once half of the parts have ended and
all together get less than half of their mean rate. A slow link stays full, so it gets no second copy. None of three logged exports with an MTU of 1,500 had a hedge. Its gain is not measured alone.

**Not changed.** Each part still asks the voters about its credential and the expiry set. At full size one such confirmation took 2.4 ms in the median and 20 ms at the p99. Letting the ticket
stand for both would save that, and would let a node that has missed a revocation or an expiry serve a part.

**A load balancer.** The client abandoned a silent request only if `/health` did not answer, and behind a balancer another node answers it. Heartbeats now continue through a
body. A fixed timeout without them was rejected: a search of an hour writes a line for each percent, so it can be silent for 36 s or more.
