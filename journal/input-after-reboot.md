# Opening an input after a reboot made the time without power incomplete

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** After each reboot of a robot with a relay, the whole time since its shutdown was `overflow`, and its zone was cleared.

**Cause.** The agent declared a loss from the monotonic time 0. The span of a loss starts at the preceding entry, which was the shutdown.

**Fix.** After a reboot every input is new, as in 0.1.0. The time from the reboot to the opening is therefore covered, which is a
known issue. Declaring it needs a span that starts between two entries, in both verifiers; and any loss clears the zone.

**Test.** `stays_covered_before_a_reboot_when_an_input_is_open_again` and
`known_issue_span_from_a_reboot_to_the_opening_of_an_input_is_covered`.
