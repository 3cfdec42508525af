# One slow clock blamed a sound writer

**How it showed.** After a power loss, a gateway that had never been out lost its stream, and an on-time record was `late`.

**Who found it.** The simulator's sweep.

**Cause.** A replica blames a writer whose batch is ahead of its own clock and its peers', and then counts it silent whatever it sends. One had just started with its clock far behind, and knew no peer's yet, so its own decided.
The others need only half a grace of silence to agree, and they were overloaded.

**Fix.** A replica that knows no peer's clock blames no writer. It still stores no batch that is ahead of its own.

**Test.** The story `one-slow-clock-blames-no-writer`.

**Cost.** A writer whose clock is wild is told so only by a replica that has heard a peer.
