# A state cited a completed order for a missed one

Found by an independent test of the clients and connectors, by a model.

## How it showed

A missed order reused an earlier `orderId`. States cited the completed order, and the bridge was covered.

## Cause

Reported orders stayed candidates.

## Fix

A reported order and those before it leave the candidates.

## Test

`does_not_cite_a_completed_order_for_a_later_one_with_its_identifier`.
