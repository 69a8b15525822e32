# A witness with a new key left history unverifiable

Found by an independent test of proofs and access, by a model. After a witness was added again under its name, exports
of earlier windows exited 3.

## Cause

The search for later cosignatures knew witnesses by name, so the old key stood for the new one.

## Fix

It knows them by name and key id.

## Cost

None. Earlier records have only names for absent witnesses, which are searched as before.

## Test

In `transparency/unusual_histories.rs`: `earlier_window_verifies_after_a_witness_gets_a_new_key_under_its_name`.
