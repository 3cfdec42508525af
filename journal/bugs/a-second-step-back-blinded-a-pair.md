# A second step back blinded a pair

**Who found it.** An independent test of devices.

**How it showed.** The machines' clocks went 150 ms wrong and came back, and later stepped back 700 ms. One of a pair was restarted, found every frame `future`, and took the group.

**Cause.** The ceiling had followed the first error, and never falls. So the group no longer had a time of its own: it refused the sound gateway's batches, and confirmed the new one's wrong clock. A leap second had the same effect.

**Fix.** Once all three clocks have stayed beneath the ceiling, a replica notes by how much, and keeps the time by the ceiling less that. That time is never past the ceiling, so the model's bound stands as it is. Also, a standby no longer counts frames that it finds `future` as ones that it could save.

**Cost.** None.

**What is left.** A second step back within ten times the first one's size, and a group with sensors but no writer.

**Tests.** `StepBack.StallsNothingAfterAnEarlierCorrectionNorOutvotesAGatewayThatStarts`.
