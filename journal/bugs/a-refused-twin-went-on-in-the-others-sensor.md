# A refused twin went on in the other's sensor

Found by an independent test of the clients and connectors.

## How it showed

A concentrator had two PMUs that looked alike, and dropped the first. The second went on in its sensor.

## Cause

A PMU was known only by its description.

## Fix

The tag `twins` counts the look-alikes, and a sensor goes on only with the same count.

## What failed, or was set aside

G_PMU_ID would tell them apart, but only a CFG-3 has it.

## Cost

If the second is dropped, the first also goes on as `NAME~2`. Twins that swap places are not detected.

## Test

`test_concentrators.py`: `test_the_last_of_two_twins_does_not_go_on_in_the_others_sensor`.
