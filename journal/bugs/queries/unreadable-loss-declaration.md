# A window became covered while the declaration of its loss was unreadable

**Found by** a review of the consumers of a dropped extent, by a model.

**Symptom.** A window was `overflow`. Once the later object with the declaration was missing, it was `covered`, before and after a scrub.

**Cause.** An unreadable or lost range only explained holes, and the window itself had none.

**Fix.** The robot is `replicas_unavailable` if an unreadable summary has a declaration, or if the read of one fails. A dropped extent has no
summary, so its finding states the greatest declared age, and replicas apply that to the windows within its reach. The reason `recorder_loss`
would need a new rule in both verifiers.

**Cost.** Two fields in the unreleased node protocol. Windows up to 10 s beyond that age, rounded up to a block, are incomplete needlessly.

**Tests.** `window_is_not_covered_while_the_declaration_of_its_loss_is_missing` and
`lost_declaration_affects_only_the_windows_within_its_age_until_it_returns`.
