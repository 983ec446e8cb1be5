# H3: a region with an ID of 131,072 or more cannot be recovered

**Found by** two independent model testers, of topology and of the clients.

## Symptom

`region recover` answered `unknown_region` for an added region (`recovery_refuses_high_region_id.py`, `region_with_large_id_cannot_be_recovered.py`).

## Cause

The endpoint compared the ID with the greatest number of regions, from the time when IDs were indexes.

## Fix

It compares with the greatest ID. No other code compares an ID with `MAX_REGION_COUNT`.

## Test

`recovery::recovers_a_region_with_the_greatest_id` in the process tests of `zinc-flux-cli`.

## Cost

None.
