# A full archive stopped the retention that would free it

**Found by.** A load run, in which `retention apply` failed.

**Cause.** A pass uploaded the replacements of all due objects before it deleted any. The schedule also skipped retention whenever the archiving before it had failed.

**Fix.** After an upload fails for lack of space, the pass rewrites the due objects in batches that double after a success and halve after a failure. The space for the
first object comes from parity files, which wait in memory. A reserve file was rejected on paper: it must have the size of an object for each primary,
so it can double a small archive, and every other writer must be kept from taking its space. Evicting parity changes nothing until the store is full.

**Test.** `full_store` in the tests of `cbb-archive`, on a store without a free byte. No real full disk or bucket was run.
