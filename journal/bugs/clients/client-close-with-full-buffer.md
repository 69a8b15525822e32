# Closing a client discarded its full buffer

Found by an independent test of the clients and connectors, by a model.

## How it showed

`close` raised `SpoolFullError`, about 1,250 accepted events were gone, and the robot was covered.

## Cause

The full buffer refused the `flush` command. Dropping a client also dropped its buffer and its pending report of
losses.

## Fix

Commands may exceed the limit of events. A client that is dropped reports its buffered events over a new connection,
which the kernel accepts even for a stalled agent. If a client ends with responses unread, and its last event had
waited in its buffer, the agent declares a loss itself.

## Cost

A client that ends while no agent listens still cannot declare its buffer. `close` returns false then.

## Test

`close_delivers_a_full_buffer_or_declares_it`.
