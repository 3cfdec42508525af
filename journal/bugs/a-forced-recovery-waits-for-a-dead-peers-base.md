# A forced recovery waits for a dead peer's base (open)

**Who found it.** `sim --lost-site`, in one seed of 700, once it had all its draws of forced recoveries back.

**How it showed.** Two replicas died 3 ms after a term, and the third restarted. No forced term ever committed.

**Cause.** A term forgets the closed streams that its reporters have beneath their bases. The third replica's report came too late, and its base was lower. It accepted the config, since its late frontier was past those streams (D2). A restart forgets the late frontier, so it then asked for a peer's base, and no peer was left.

**Tried.** Raising the replica's own base as soon as such a config is current. That only shortens the window, and the seed still failed.

**What a fix needs.** In a forced term, the survivor must take its accepted config as proof that its log is final that far, and rewrite it with no current config, so that its stand-ins can copy the base. That changes D2 and L3, and so the model first. It must not apply to an ordinary restart, where a damaged last entry could hide a forgotten stream's batch.
