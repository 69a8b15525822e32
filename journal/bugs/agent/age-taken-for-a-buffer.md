# One line with an age made a healthy robot incomplete

Found by an independent test of the robot's libraries, by a model.

## How it showed

A client wrote one line with `age_ms` and closed without reading. The robot was `overflow`, and lost its zone.

## Cause

The agent took an age on the last unanswered event as the sign of a client's buffer.

## Fix

The libraries mark such an event as `queued`, and only that counts.

## Test

`declares_the_buffer_of_an_ended_client_only_if_it_had_one`. `client_marks_its_requests_before_its_socket_is_full`
expects that field instead of an age.
