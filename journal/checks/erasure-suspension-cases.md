# An independent check of erasure, suspensions, split cells and the recovery of cases

The checker had written none of these mechanisms. It read their docs and code, and then drove clusters of three nodes on one machine through the
command line. It looked only for a loss, a wrong answer, a leak or a broken promise. The builds were the optimized one of bf36b127 and a test build from minutes
before it. Payloads were random bytes, so that a search of every file of the nodes, the archive and the mirror finds each copy.

## Bugs

The first three are where two mechanisms meet, and each mechanism had passed its own tests.
Each regression test fails on bf36b127.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| An erasure missed what a suspended robot had recorded offline. The upload was served, and stayed on the nodes and in a table | Only the robots in `incomplete` were pending | A robot with a suspended span is pending too | `applies_to_the_later_upload_of_a_suspended_robot` |
| A case's saved bundle never got the later upload of a suspended robot | Such a case is complete, and a complete case was not probed | The probe includes suspended robots, also after another node takes the case over | `bundle_is_saved_again_after_the_upload_of_a_suspended_robot` |
| During an erasure of a zone, a trigger with `--field` missed collisions in another zone: 2 of 12, and 1 of 12 in a second run | The stream took a payload that was withheld until the next evaluation for an expired one, and passed it with a gap | That leaf stays pending in the cursor | `trigger_with_a_condition_matches_the_events_that_an_erasure_only_withholds` |
| After the loss of a region, a trigger that had been deleted and created again had the backup's rule, which then overwrote the mirror's | The recovery compared only names | The later trigger of a name replaces the earlier one | `trigger_of_the_mirror_replaces_an_earlier_one_of_its_name_in_the_backup` |
| A deferred payload between two erased ones is labelled `redacted` while it is not saved, and `cbb erase` counts it as expired before | An answer has one range of `expired_payloads` for each branch | None. It is [K44](../../docs/known-issues.md), loses nothing, and its fix changes the bundle format | `known_issue_deferred_payload_between_erased_ones_stays_deferred` |

The fixes were written by the checker, so nobody else has checked them.

## What held

| Mechanism | Check | Result |
|---|---|---|
| Erasure | Seven selections over 720 events of three running robots, with zones, citations, late, retained and deferred events, a move, a hold and a case; with and without an archive | The erased events were exactly the query's, less the held ones. No file, table, scan or stream had their payloads. Both verifiers accepted each export. The 150 held ones went with their holds |
| | Administrators of one site, an operator and an investigator | Only an administrator of the site could erase. One of another site saw neither its erasures nor the name of its hold |
| | A node that was down, then one of the only two nodes up; a restore from a backup that precedes the erasure | No payload was served |
| | Later uploads: backlog, salvage, an old image, a capture, and retired, revoked, replaced, moved and newly enrolled robots | None was served, and the files lost them within 30 s. With an archive, a deferred payload stayed until the command was repeated, as documented |
| | A new fork inside the window | Served at first, as documented, and erased within 30 s |
| Retention by site | Four rounds of rules over three sites, with robots that moved once, twice or after the window, and a hold; with and without an archive | No payload was wrongly kept or deleted, and the table followed |
| Suspensions | 13 robots that never ran, shut down, kept running, crashed, recorded offline, restarted, resumed, moved, retired or were salvaged; hot and archived; four more after retention | No robot was covered without its record, and each upload was listed. The query, the bundle and both verifiers agreed |
| Split cells | 183 events with payloads, subjects and selected fields around each limit, with formulas, separators and characters of four bytes; `query`, also on a bundle, and `scan` | Each value was restored by the documented rule. No cell exceeded 32,766 characters. No list of citations was long enough to be split |
| Cases | A supplement after the loss of a region; two matches of a clock that was an hour behind; triggers of a scoped user and of a site that the backup lacked | Each event was in a saved bundle, the matches moved to one case of the true window, and the triggers returned |

## Seen, and left as it is

- A trigger that was deleted after the backup returns with the restore, although the mirror lacks it.
- Once retention has deleted the start of its last boot, a robot that shut down after its suspension is `not_sealed` again.
- With a capped upload of backlog, a match had its true window and still said `time_uncertain`. The cause was not traced.

## Not checked

A bucket with versioning, a full archive, a paused writer of a table, more than three nodes, and the growth of a case by a redated match.
