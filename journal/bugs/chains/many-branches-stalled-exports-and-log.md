# A chain with hundreds of branches stalled exports and the log

**Found by.** A test of the system's limits on real processes, by a model.

**Symptom.** An agent restarted 800 times from one image. With release 0.4.0, the restarts took 106 s, an export of another robot's
event took 48 s, and the checkpoint was 26 s old.

**Cause.** Several steps visited all branches once for each branch.

| Step | Work before | Work now |
|---|---|---|
| Choosing a record's branch, and finding an entry | One search of all blocks for each branch | One search for all branches |
| Listing a stream's ranges | Quadratic, and repeated for each range in every repair round | Sorted, and once for each stream |
| Finding the seals of a tree | All branches were read for each leaf | Each branch is read once |
| Aligning an export's receipts | The entry was searched in all branches for each leaf, and shared segments for each branch | Once for each receipt |
| Proving the leaves | Each tree repeats the leaves of all branches, and a bundle had every copy | Only the first and the last copy |

**Fix.** The last column. In one run on a loaded machine, the restarts take 29 s, the export 5.3 s, and the checkpoint is 0.3 s old. The
first four changes were not measured apart.

With the restarts spread over 160 s, and so over more trees, the export still took 35 s for 14.9 MiB. The last change makes that 4.0 s and 2.2 MiB.
Logging each branch only once was rejected. The search for proofs, and the request for a lost proof, go by sequence and not by branch.

**Cost.** None without a fork. An export still compares each leaf with each branch, and each new branch still adds the leaves of all branches to the log.
`known_issue_new_branch_adds_only_its_own_leaves` shows the latter.

**Test.** `seals_of_many_branches_cost_one_read_of_each_branch`, `proves_each_branch_only_in_its_first_and_its_last_tree`.
`each_record_finds_its_own_branch_among_many` covers the comparisons, and no test measures their speed.
