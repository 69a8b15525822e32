# An operator could release withheld uploads

**Found by** reading the roles against the code.

**Symptom.** `cbb robot salvage --include-expired` with an operator's token served expired payloads, and withheld uploads at their sequences.

**Cause.** The route required only the right to manage robots, although the option does what `cbb retention release` does.

**Fix.** The option needs an administrator of all sites.

**Cost.** An operator needs an administrator for a spool that was recorded from an old image with a reset clock.

**Test.** `salvage_of_an_old_copy_revives_no_expired_payload`.
