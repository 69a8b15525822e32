# The bridge ignored a headerId with a decimal point

Found by an independent test of the clients and connectors, by a model.

## How it showed

A skip from 2.0 to 9.0 was covered.

## Cause

The bridge read only integer literals. For JSON Schema, 2.0 is an integer.

## Fix

`headerId` and `orderUpdateId` are read by value, also from a string.

## Test

`reads_integers_with_a_decimal_point`.
