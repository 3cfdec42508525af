# A stop lowered the lateness to nothing

**Who found it.** An independent test of devices.

**How it showed.** A gateway of Sampled Values that was stopped just after it had lowered the lateness lowered it again, to 2 ms.

**Cause.** A stop ends every stream, so the last step saw a need of zero. It took that to have lasted since the earlier, smaller fall.

**Fix.** A gateway that is closing states no need, and a need that falls much further must last in its turn.

**Cost.** None.

**Tests.** `test_a_stop_does_not_lower_the_lateness`.
