# A step forward of the wall clock made waiting frames `future`

**Who found it.** The audit, seed 469765, in a rolling upgrade at a load of 80 to 145. Release 0.8.0 has the same bug.

**How it showed.** Six frames of 38 sensors were both saved and in the late log, with equal stamps. The writer of the pair had saved them. The standby, which had just started with a wall clock 30 s fast, had logged them as `future`. A `future` frame has a key of its own, so the standby did not find the saved one.

**Cause.** A packet's age was the wall clock less the kernel's stamp. If the wall clock had stepped forward since the stamp, the age was too great, and the arrival was held to the *earliest* possible moment: when the socket was last seen to be empty. If the gateway was also held up for over `max_skew`, its newest frames seemed to have come before their times. A gateway that is alone rejects them, and a pair keeps them twice.

On a real machine the step must fall within the wait. The audit's libfaketime does not shift the kernel's stamps, so there every packet looks like that while the clock is fast.

The run's logs show the verdict and the clock, but not the wait. A wait of about 110 ms would make just the last six frames of a read early. Why the other 162 sensors escaped is inferred too: an early frame is judged again a turn later, and the held frames were offered over several turns.

**Fix.** `PacketStamps` remembers the wall clock's lead from before a step. While a packet may be from before the step, its stamp is read by that lead, unless that puts it after the read. A stamp that cannot be true gives the time of the read, as no stamp does.

**Wrong guesses.**

| Guess | Why not |
|---|---|
| A change to the gateway's clock, spool or keys since 0.8.0 | 0.8.0 fails both reproductions in the same way. |
| The same three faults would show it again | They passed on both releases. The audit never pauses a gateway whose clock is wrong, so only load does. A pair whose standby is 30 s fast and is paused for 300 ms showed it at the first try. |

**Cost.** Two more readings of a clock for each read of a socket. Not timed.

**What is left.**
- Sampled Values and GOOSE are dated in `Bus::read`, which still holds such a stamp to the earliest moment. There the arrival may also decide a sample's second, so the change needs tests of its own. It was not reproduced there.
- Only the last step is remembered. Two steps in one wait, which together are shorter than the wait, can still date a frame early by the first.
- The audit can still report this falsely, if a clock is 0.5 s fast and its gateway is held up for about as long. The unshifted stamps are then possible ones.

**Tests.** `StampsAfterAPause.*`, `test_nor_do_they_while_the_wall_clock_is_past_the_kernels_stamps`.
