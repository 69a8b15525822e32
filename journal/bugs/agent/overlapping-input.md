# A replaced input stayed failed

Found by an independent test of the clients and connectors, by a model.

## How it showed

A relay's replacement opened the input before the old connection broke. The robot stayed `overflow` while it recorded
everything.

## Cause

An input's connections were not counted.

## Fix

An input has failed only while it has no connection. A broken connection makes the span from its last request
incomplete, which also names a stall before a crash.

## Cost

A relay that is quiet should send a command now and then, or the span of its crash begins early.

## Test

`stays_covered_when_a_replaced_connection_of_an_input_breaks`.
