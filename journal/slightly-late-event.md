# An event that is under 0.5 s late lies outside its interval

Found by an independent test of the robot's libraries, by a model.

## How it showed

A robot at 100 events/s recorded an obstacle with `age_ms` 400. It was dated 400 ms late, the window of its true time
was covered without it, and `explain` called it later than an event that followed it.

## Cause

Times ascend along a chain, so an entry cannot be dated before the head. The remainder is dropped if it is below 0.5 s.

## Fix

None. Declaring every remainder above 10 ms was tried. The window was then incomplete, but `explain` was still wrong,
and a healthy ROS 2 robot with 900 messages/s on two overloaded cores had 50 missing spans in 45 s instead of none. A
producer with a constant latency would never be covered.

Holding entries back for reordering fails because a token is returned at once. Widening every interval by 0.5 s would
end all ordering by time below that. What remains is to record the remainder, in a system entry that lowers `earliest`
for the entries since the event. That changes the evaluation, both verifiers and the index's narrowing, and was not
attempted. It would not cover the part of a delay that nobody measured.

## Test

`known-issues/cases/slightly_late_event_is_outside_its_interval.py` is expected to fail.
