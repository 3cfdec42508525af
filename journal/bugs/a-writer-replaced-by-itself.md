# A writer was replaced by itself

**How it showed.** A long-running `write` lost its link for three seconds, while a hundred short scripts came and went. On its return it
exited, saying that its own process had taken its place, and its sound records were `unknown`. A tester found it.

**Cause.** A writer claims a further sensor by repeating its Open. That request waited in the link until the group had closed the stream and forgotten it.
It then looked like a first request, and opened a second stream with the old nonce. The writer had gone on to a new nonce, and took any other in its slot for a successor's.

**Fix.** Both halves, and both in the writer, so replicas of any release will do.
- A claim says that it replaces a stream which no slot can have, so it opens none.
- A first request can be held up as well. So a script knows every stream of its slot for its own, and a lone gateway those of its run, and replaces them at once.

**Tests.** `StaleOpen.*`.

**Cost.** None. One of a pair still takes such a stream for the other's, and takes it over after its patience.

**Considered.** Nonces that count up from a random one would let a pair tell too. But a pair never stops for a successor, so it loses only some milliseconds.
