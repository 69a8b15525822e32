# The control state and the audit log in the archive

**Problem.** The archive names robots by id, and only the control state says whose id that is. After a restore, a
robot enrolled since the backup was in no answer, although its events were archived. Holds, revocations and the whole
audit log were lost as well. After a rollback of all data directories, `cbb audit` exited 0 without committed entries,
and the next enrolment would have reused an id that has archived data.

| Option | Verdict |
|---|---|
| Archive the Raft log | Small writes, but a restore must replay log rounds whose records are lost, and needs snapshots anyway |
| Put the robot's registry entry in each catalogue entry | Recovers neither holds nor revocations |
| Archive whole backups | Would put every node's private key in the bucket |
| Whole states, written after each change that matters, at a bounded average rate | Chosen. One mechanism, and a new field of the state is covered without further code |

Nothing here was timed. A state of 10 MB, compressed, lags by up to 40 s at the 256 KiB/s limit; archiving does not
depend on that lag, because each pass first makes sure that the archive has the registry that it sees.

- **Audit chains are appended as pieces.** Rewriting a chain of up to 1 MiB for each entry would, under object lock, keep
  every version.
- **A rollback is detected by a number that is committed before its copy is written.** Comparing Raft versions was the
  first idea. It fails because a rolled-back cluster advances its version several times a second, and can overtake the
  archive before it is able to look. The number advances only after a successful listing.
- **The log's head comes from the backup, not from the latest state.** A proof from a recent head needs the records of
  recent rounds, which reach the archive only after the hot period. From the backup's head, the trees are built again.
- **A restore invalidates each store's position in the catalogue.** The first rollback test ended in `backlog_pending`:
  a surviving store had already passed the entries of a robot that its rolled-back state did not know.
- **The key is derived from the fleet's secret**, which version 1 backups already have. A removed node has it too, so
  the removal now says to replace the archive's credentials. A rotated key would make every older backup useless.
- **Without an archive, only a witness shows a rollback.** Audit heads were already in the log, but nothing connected the
  witness's refusal to `cbb audit`, and an idle cluster never asked. The leader now submits an unchanged head every 2 s,
  which also lets `cbb status` notice a dead witness.
