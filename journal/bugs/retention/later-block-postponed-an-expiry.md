# A later block postponed the expiry of the hot records behind it

**Found by** the deterministic simulation, with more forks and passes than its seeds have.

**Symptom.** A pass succeeded, and payloads that were older than their rule were still served.

**Cause.** A pass saw each hot range only up to its first block from after the cutoff. That hid two kinds of record:

- A robot that boots from an earlier image sends acknowledged entries again, in one segment with its backlog. That segment starts before the originals, which so aged from the resend.
- A record without a receipt gets its date when a pass moves it. Behind a dated block it was moved only once that block expired, and so stayed for twice the rule's age.

**Fix.** The decision also takes the later hot blocks that were received before the cutoff. Their payloads are no longer served, and leave the disk when the range is moved.
A retention pass moves every hot block without a receipt.

**Cost.** Up to three more searches of each stream's hot index in a pass, and a small extent for each run of blocks without a receipt. The time was not measured.

**Test.** `resent_segment_does_not_postpone_the_expiry_of_its_hot_originals` and `unconfirmed_record_behind_an_unexpired_one_ages_from_the_first_pass`.
