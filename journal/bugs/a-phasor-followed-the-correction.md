# A phasor followed the clock's correction

**Who found it.** An independent test of derived channels.

**How it showed.** A steady wave from a unit with a tracked clock had a wandering size, and a negative sequence.

**Cause.** Each sample was turned by its corrected stamp, so a change of the correction within a cycle bent the wave.

**Fix.** The phasor is found by the sensor's own times, and then turned once by the last correction.

**Tests.** `Phasor.KeepsItsSizeWhileTheClocksCorrectionChanges`.

**Cost.** One more sine for each corrected sample. An old bundle with such a phasor no longer matches the store.
