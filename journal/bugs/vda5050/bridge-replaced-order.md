# After a disconnection, states cited an order that the vehicle had rejected

**Found by.** An independent test of the clients and connectors, by a model.

**Symptom.** The corrected order, with the same ids, was sent while the bridge reconnected. Every later state cited the first one.

**Cause.** The only order that the bridge had received counted as the only one that was sent.

**Fix.** A disconnection, a dropped response of the broker or a skipped `headerId` of the orders makes each unreported order ambiguous.

**Cost.** Such an order is not cited, even if it was the only one.

**Test.** `cites_no_unreported_order_that_a_missed_message_can_have_replaced`.
