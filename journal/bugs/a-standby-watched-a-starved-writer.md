# A standby looked on while its writer's link was starved

**Who found it.** A run of the fleet on 300 machines.

**How it showed.** Two runs of six refused over 400 reads. One writer's batches reached its replicas 1.9 s late, and its sound standby never took over.

**Cause.** A standby took over only from silence, and a writer whose batches trickle in is never silent for long. Its wait also grows with the frontier's lag.

**Fix.** Replicas tell the standby how long the writer's batches take to come. It takes over if they queue on the way to every replica while the seal falls further behind. [The entry on pauses](../a-pause-is-no-death.md#the-quicker-should-write) has the figures.

**Cost.** Eight bytes in each answer to a standby. If both links are too narrow, each gateway takes the group up to once in 10 s.

**Test.** `SlowPair.HandsTheGroupOverIfTheWritersLinkFallsBehind`.
