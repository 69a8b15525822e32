# A step of a vehicle's clock makes the bridge incomplete for 30 s

Found by an independent test of the clients and connectors, by a model.

## How it showed

A vehicle with one state a second stepped its clock back by 0.8 s. The next 30 s were `overflow`.

## Why no rule is right for both cases

A link whose delay rises by 0.8 s and stays there gives the bridge the same bytes at the same times. Whatever covers the
step therefore covers states that are dated 0.8 s late.

| Option | Why it was rejected |
|---|---|
| Accept a steady difference after 2 s, as the ROS 2 node does | A standing queue on a radio link is steady too. It turns 28 s of a true `overflow` into a false `covered` |
| Accept a difference of up to 2 s, the largest step that the fault model has | Every delay of up to 2 s is then covered |
| Accept timestamps that agree with the cluster's time | It helps only after a step towards true time, and a clock that is ahead then hides a delay |
| Never accept a step | One step leaves the bridge incomplete until that vehicle reconnects |

The limit of 30 s stays, and the documentation now states both of its costs.

## Test

`known_issue_step_of_a_vehicles_clock_is_declared_as_a_delay` and
`known_issue_lasting_delay_counts_as_a_step_of_the_vehicles_clock`.

[Watermarks and the cluster's time](../../decisions/bridge-watermarks.md) have since replaced this comparison of timestamps, and its tests.
