# One GOOSE trip was stored as two

Found by an independent test of Sampled Values and GOOSE.

## How it showed

With a relay's clock 80 ms off, stNum ran 2, 3, 2, 3. In an archive any error did that.

## Cause

Each change was stored at the relay's time and again at its arrival, and the two series interleaved.

## Fix

A change keeps its own time only if it is heard within 50 ms, or can have gone unheard since then. Otherwise it gets only the observation. A capture's first state rests on the relay's word, so an import drops that row where an earlier capture or the gateway was listening. A restarted gateway does the same: `PastChanges` reads the sensor's last record before it logs such a change. The first version of the fix lacked that, and the late view still had the trip twice. The second lost a change that was still unchecked at a stop, as an independent test found. A stop now logs it. A kill in that moment still loses its time, though not its state.

## What failed, or was set aside

Bounding the time only by the last frame of the old state keeps the order, but stretches a pulse of 40 ms to 120 ms under a slow clock. So sqNum counts too.

## Cost

The time that a wrong clock gave is not kept. If it is the capture's clock that is wrong, `--clock-error` brings the relay's times back, and the import says so.

## Test

`test_substation_meaning.py`: `test_each_state_is_stored_once_and_when_it_came` and `test_a_short_pulse_of_a_wrong_clock_is_one_pulse`.
