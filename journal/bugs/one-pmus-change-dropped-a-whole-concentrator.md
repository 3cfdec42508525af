# One PMU's change dropped a whole concentrator

Found by an independent test of the clients and connectors.

## How it showed

While one PMU had bit 10 up beside its new CFGCNT, every PMU's frames were dropped.

## Cause

A new count alone made the PMU outdated, and one outdated PMU made the whole frame so.

## Fix

Only a PMU that is read otherwise can be outdated, and the frame is still read for those that are not.

## Cost

A PMU whose scales really come early still loses its own frames until the bit falls.

## Test

`test_concentrators.py`: `test_an_early_configuration_costs_only_its_own_pmus_frames`.
