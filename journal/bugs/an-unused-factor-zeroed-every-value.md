# An unused factor zeroed every value

Found by an independent test of devices and their captures.

## How it showed

A PMU whose CFG-3 left its factors at zero was saved as a good 0 V and 0 MW, if it sent unasked, had `cfg = 3`, or came in a capture.

## Cause

Zeros were filled in only for a CFG-3 that answered the gateway's own request, after a CFG-2.

## Fix

The parser gives floats and analogs the factor 1, so every way in agrees. Only an integer phasor needs the CFG-2. Such a CFG-3 now waits for one, and the gateway asks for it even with `cfg = 3`. If the device repeats the CFG-3 instead, the phasor is NaN.

## What failed, or was set aside

The first plan took the last CFG-2 that had come. A device that changes its factor and sends the CFG-3 first would then be read by the old one. So a CFG-2 is forgotten at each sign of a change.

## Cost

With `cfg = 3`, such a device starts half a second later. One that sends only such a CFG-3, unasked, is read from its second.

## Test

`test_sources.py`: `test_an_unused_factor_gives_the_same_values_by_every_way_in`.
