# After a restart, states cited the repetition of an order

**Found by.** An independent test of the clients on real processes, by a model.

**Symptom.** The vehicle had accepted an order. The bridge restarted, and the master control repeated the order. Every later state cited the repetition.

**Cause.** The checkpoint has each topic's last `headerId` and no orders, so the repetition looked like the only transmission.

**Fix.** A restored vehicle cites no order that arrives before its first state, as after any missed order. The 65th transmission of an order was cited too, because the full list had just forgotten the other 64; it is not cited now.

**Test.** `cites_no_order_that_can_repeat_one_from_before_a_restart` and `cites_none_of_any_number_of_identical_orders`.
