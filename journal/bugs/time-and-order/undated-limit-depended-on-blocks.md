# The limit on undated entries depended on block boundaries

**Found by** `names_an_unanchored_boot_that_is_too_large_to_list`, which failed in 2 of 18 runs on a loaded machine.

**How it showed.** A query read a boot of 60,000 unanchored entries, against a limit of 16,777. The answer was true.

**Cause.** Three blocks bound such a boot: its two ends, and the one with the tightest receipt. None of their entries counted towards the limit,
and after a fast upload they held all but 13,000.

**Fix.** Only the first and the last entry of those blocks are exempt.
