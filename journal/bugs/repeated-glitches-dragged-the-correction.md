# Repeated glitches dragged a tracked clock's correction along

**How it showed.** A device's clock was 80 ms ahead for a moment, again and again. Afterwards its sound frames were saved 79 ms early, for minutes. So they were after one glitch of over 2 s, or of over `max_skew`, if the clock came back without repeating a time.

**Who found it.** A tester. A table of 240 shapes, straight into the tracker, showed how wide it was.

**Causes.** A glitch that began within a second of the last counted as the same one, so after 2 s the correction followed it. And once it had followed, only a time that came twice could bring it back,
and not even that while the glitches had swollen the usual delay. Otherwise the return passed for a slower path, which heals at 500 ppm.

**Fix.** Each glitch starts afresh. The line from before a step is kept for a minute, and returns when three evenly paced frames fit it.
Unlike [the fix that was undone](a-devices-clock-stepped-forward.md), it follows no step sooner than before.

**Tests.** `TrackedDevice.NorDoManyShortOnesInARow`, `OneThatWasFollowedIsTakenBackAtTheThirdFrame`, and `ABacklogAfterAStepForwardIsNoReturn` for the other side.

**A bug of the fix.** A second tester delayed five frames by the size of a real step: 28 punctual ones were then `future`, each time. And congestion that only passed through that size got seconds of wrong stamps.
The first frame that is early again now undoes a return. After that, or if the delay came by degrees, a return takes a second's frames (`ADelayThatPassedForAReturn*`, `CongestionThatPassesThroughTheStepIsNoReturn`).
Undoing it all the way was too far if a delay had hidden a smaller step, as a third tester found. It goes only as far as each frame shows (`ASmallerStepThatADelayHides*`).

**Cost.** If a path gets slower by about a step of the last minute, suddenly or for over a second, frames are stamped that much late while it lasts.

**What no rule can do.** The first two frames after such a return look like two that were delayed, and are stamped by the correction that had followed.
