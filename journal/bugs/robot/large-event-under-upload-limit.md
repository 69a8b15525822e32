# A large event blocked a robot with an upload limit

**Found by** an independent test of the robot's libraries and of overload, by a model.

**How it showed.** A 3 MB event at 20 kB/s was sent again and again as backlog, and nothing behind it was saved. As a
live event it broke the limit, and the next urgent event took 61 s.

**Cause.** The node's idle timeout counted whole frames, and the robot's answer timeout started before the frame was
written. The live lane wrote any segment at once, and urgent segments waited for that debt.

**Fix.** Any bytes count as activity, and the answer timeout starts after the write. A live segment that takes over 2 s
at the limit, or 10 s if it is urgent, is sent as backlog. Urgent segments wait only for each other.

**Cost.** Such a segment is sent after older backlog.

**Tests.** `sends_a_large_event_once_within_the_limit_and_lets_urgent_ones_pass`,
`slow_frame_counts_as_activity_until_it_stalls`.
