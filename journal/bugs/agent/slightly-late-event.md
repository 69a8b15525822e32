# An event that is under 0.5 s late lies outside its interval

Found by an independent test of the robot's libraries, by a model.

## How it showed

A robot at 100 events/s recorded an obstacle with `age_ms` 400. It was dated 400 ms late, the window of its true time
was covered without it, and `explain` called it later than an event that followed it.

## Cause

Times ascend along a chain, so an entry cannot be dated before the head. The remainder is dropped if it is below 0.5 s.

## Fix

The entry states the remainder, as a hashed `delay` of 2 to 510 ms. It lowers `earliest` for that event alone, in listings,
window matching, searches, counts and `explain`. The chain's own times still ascend, so coverage, order and the index keep
their rules. A summary flag makes the index add the delayed records up to 0.51 s after a window.

Rejected:

| Option | Result |
|---|---|
| Declare every remainder above 10 ms | A healthy ROS 2 robot with 900 messages/s on two overloaded cores had 50 missing spans in 45 s |
| Hold entries back for reordering | A token is returned at once |
| Widen every interval by 0.5 s | It ends all ordering by time below that |
| State the delay in a system entry | Searches and context load single entries, so an interval would depend on the route |

## Cost

The record format has a new field, which b6ae856 refuses. Entries without it keep their bytes and hashes. A delayed entry takes up
to 2 more bytes, and a query of such a robot reads up to one more block.

## What remains

The kernel keeps no time of a write to a pipe or a stream socket, so the agent samples every 100 ms. Stating that uncertainty
would widen nearly every interval by up to 100 ms, so it is stated only from 150 ms. The ROS 2 node and the bridge cannot tell a
short transit from the offset of another clock. A delayed event that has not reached the cluster is like
[a loss that is not yet declared](../queries/loss-declared-in-a-later-run.md). A location or a retained value changes at its entry, because seals
have already stated the earlier one.

## Test

`delayed_event_is_in_the_window_of_its_true_time_on_every_route`, `states_the_delay_of_an_event_that_cannot_be_dated_back`,
`delayed_event_is_not_later_than_one_within_its_delay` and the vector `delayed-event`. What remains has
`known_issue_wait_within_one_sample_interval_is_stated`.
