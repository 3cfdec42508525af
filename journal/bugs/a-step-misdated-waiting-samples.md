# A step of the clock misdated waiting samples and trips

**Who found it.** An independent test of devices.

**How it showed.** A gateway was held up while its wall clock stepped forward. The samples that had waited seemed to have stepped too, so it followed a false step, and a trip was shown 780 ms late.

**Cause.** `Bus::read` took the wall clock's present lead from a stamp that was made before the step.

**Fix.** The bus uses `PacketStamps`, which now remembers every step that a waiting packet may precede. GOOSE takes the latest arrival that a stamp allows, as C37.118 does. Samples take the earliest that is not before the last frame's, since a late one could give the wrong second.

**Cost.** One more reading of the clock for each sweep of the bus.

**Tests.** `StampsOfAStream`, `StampsAfterAPause.TwoStepsInOneWaitMakeNoArrivalEarlier`.
