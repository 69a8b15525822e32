# A state cited the repetition of an order that the bridge had missed

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** A vehicle accepted an order while the bridge was stopped. The order was sent again, which the vehicle discarded, and states cited that repetition.

**Cause.** A missed message made only the orders before it ambiguous.

**Fix.** After a skipped `headerId` of the orders, every order is ambiguous until the next state shows what the vehicle has accepted. The same holds after a disconnection or a restart,
unless the order's `headerId` shows that none is missing. An independent test of this fix, by a model, found the same before a vehicle's first state, as at the bridge's first start.
There, a first order with a `headerId` above 0 has the same effect.

**Cost.** Such an order is not cited, even if it is new.

**Test.** `cites_no_order_that_can_repeat_a_missed_one` and `cites_no_order_that_can_repeat_one_from_before_the_first_state`.
