# Omitting a subject gave the observer the vehicle's pose

Found by an independent test of the clients and connectors, by a model.

## How it showed

With `subjects: [17]`, the pose of an observed forklift became the cart's own, and the cart was `elsewhere` at its
collision.

## Cause

Fields were omitted one by one, although `observed` and the first subject say whose location the others are.

## Fix

`Event::omit_invalid_fields`, which all routes call, omits the zone and the pose if one of those two is invalid or cut
off.

## Cost

None.

## Test

`keeps_the_location_of_an_observed_vehicle_apart_from_the_observer`.
