# An observed vehicle moved its observer to another zone

Found by an independent test of the clients and connectors, by a model.

## How it showed

A cart in dock-7 observed a forklift in aisle-1. Its own later collision had the zone aisle-1, and the cart was
`elsewhere` for dock-7.

## Cause

The writer kept one zone for the chain, and the evaluation reads one for each vehicle.

## Fix

The writer keeps a zone for each observed vehicle. A heartbeat restores the robot's own zone at once, because seals
state the last entry's zone as the robot's.

## Cost

A robot with a zone records one more entry and two seals for each observation in another zone. The vehicles' zones are
not kept across boots.

## Test

`keeps_the_location_of_an_observed_vehicle_apart_from_the_observer`.
