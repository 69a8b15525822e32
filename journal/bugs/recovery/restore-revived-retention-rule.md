# A restore revived a shorter retention rule

**Found by.** An independent test of the operator's tools, by a model. The lost notes were found by reading.

**Symptom.** A rule that was lengthened after the backup deleted by its old age a week after the restore, although a
surviving disk had the new one. Later notes on a finding of the backup were lost too.

**Cause.** The superseded state's rules were ignored, and its notes were read only for new findings.

**Fix.** If the superseded state is later than the backup, each rule becomes the longer of the two. Missing notes are
added to any finding. A finding's id is a hash of its contents, so it is the same in both states.

**Cost.** A rule that was shortened after the backup must be shortened again; `cbb restore` says so.

**Test.** `surviving_disk_returns_a_labelled_site_and_a_longer_retention_rule`,
`keeps_what_later_rules_keep_and_ignores_earlier_rules`, and `recovers_later_notes_on_a_finding_of_the_backup`.
