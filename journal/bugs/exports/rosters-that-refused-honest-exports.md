# Three honest exports disagreed with their roster

Found by independent tests of proofs and of recorded requests, by models. With a witness, an export exited 3 if it cited
a located machine of another site, if its open window had no entry, or if a backdated enrolment met an outage of the
witness.

## Cause

The verifiers took the locations of a robot outside the roster as backdated additions. `exported_at` was read after the
roster, which must not be older. A roster that disagreed was always replaced by a new one, which needs the witness.

## Fix

Only the locations of robots in the roster are compared; any other was not in the site. `exported_at` is read first, and
bounds the roster. An export tries the latest witnessed roster before it asks for a new one.

## Cost

None. The verifiers of earlier releases still reject the first kind.

## Test

In `transparency/unusual_histories.rs`: `export_that_cites_a_located_machine_of_another_site_verifies`,
`export_of_an_open_window_without_entries_verifies` and
`window_before_a_backdated_enrolment_is_exported_during_a_witness_outage`.
