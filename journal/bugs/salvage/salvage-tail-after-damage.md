# Salvage dropped an intact tail without a word

Found by an independent test of the robot's libraries, by a model.

## How it showed

One bit of the last sealed segment was flipped. The five events after it were neither saved nor named.

## Cause

Salvage took the tail from the state that a boot continues, which needs the last seal.

## Fix

It reads the tail by itself, also after a hole, and names the hole. A tail of an earlier boot than the last segment is
ignored, because that boot did not continue it.

## Test

`salvages_the_unsealed_tail_after_a_damaged_segment`.
