# No robot was covered after a restart beside a dead node

**Found by.** A rerun of an earlier independent test, by a model. Release b6ae856 passed it.

**Symptom.** One replica was dead, and a second restarted with an intact disk. New events were saved, but every window,
however recent, was `replicas_unavailable` until the dead node returned or was declared lost.

**Cause.** Since [coverage needs a quorum](covered-without-quorum.md), only up-to-date replicas count, and a restarted one
cannot recover without both peers.

**Fix.** A replica also says for how long it has lost nothing. With an up-to-date one, it has everything that was acknowledged
in that time. That covers a robot with one chain in a window that starts later, if an unbroken run spans the window: any
declaration of a loss is in that run, or was saved after it. An older fork can still be unknown, so `fork_absence_confirmed` stays false.

**Cost.** One field in the unreleased node protocol. Searches, and robots that only seals place elsewhere, still need the quorum.

**Test.** `four_nodes_keep_recording_when_a_voter_restarts_beside_a_dead_one` now checks a window on each side of the restart.
