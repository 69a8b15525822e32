# Expiry left an entry without a log proof

**Found by** an independent check of request histories, by a model.

**Symptom.** An export that had verified before a retention pass exited 3 after it.

**Cause.** A proof runs from an entry to the end of its leaf. An entry that arrives after its successors expires after them, but the
pass kept the rest of a leaf only for held and retained entries.

**Fix.** It also keeps the headers in the leaf of an unexpired record whose successor has expired, within an extent and before one.
Those headers, at most one leaf each, can outlast the record; their payloads expire as usual.

**Test.** `unexpired_record_keeps_the_headers_of_its_leaf`.
