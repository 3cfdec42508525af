# A change of class took sensors from their only writer

**How it showed.** In an independent test of the core, scripts wrote one at a time while `sensors --move-to-class` ran. Some records were `invalid`, because their sensors were "being written by" that command.

**Cause.** The command takes idle sensors on to carry out their moves, and looked like any other script. If the real writer took one of them first, the command waited for it while keeping the rest, and the writer gave up on those after 300 ms.

**Fix.** The command's streams say in their owner's name that they only move sensors. A writer outwaits such a stream, for longer than the command's own patience. The command gives a sensor up as soon as it sees another claim, closes its streams, and looks again.

**Cost.** A writer's records wait while the command has their sensors. A writer of an earlier release still gives up after 300 ms, though the command now lets go sooner.

**Tests.** `Mover.IsOutwaitedByASensorsWriter`, `Mover.GivesWayToASensorsWriterAtOnce`.
