# A narrowed bundle answered differently from the cluster

**Found by.** An independent test of the read path, by a model.

**Symptom.** `query --bundle` invented a missing span in a shorter window, called everyone `elsewhere` for a mistyped zone,
and selected a robot outside the disc once a zone was added.

**Cause.** The evaluation did not know the selection that the evidence was gathered for, only that some area had been added.
Zone names were not checked.

**Fix.** The header keeps the gathered selection. Its holes attest the rest of its window, and only an added region lacks the
next pose. A zone that the bundle names nowhere is an error.

**Test.** `narrowed_answer_has_only_the_attested_holes_of_its_window`, `narrowed_answer_refuses_an_unknown_zone`,
`zone_added_to_a_disc_keeps_the_absence_from_the_disc`.
