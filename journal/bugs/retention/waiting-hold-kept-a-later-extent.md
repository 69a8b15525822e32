# A waiting hold kept a whole extent of later events

**Found by.** A rerun of all reproduction scripts.

**Symptom.** A hold waited for a robot that had never uploaded. Retention kept all 700 payloads that another robot had recorded 11 days after the hold's window.

**Cause.** A waiting hold keeps each chain up to the first block with a later anchor, and an archived block is an extent of up to a day. Since release 0.4.1, a hold that names a robot also waits for the others of its site.

**Fix.** It keeps that block only up to the anchor.

**Test.** `waiting_hold_keeps_an_extent_only_up_to_the_first_anchor_after_its_window`.
