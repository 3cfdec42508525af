# A held span was expired, and a hold was refused that could be kept

**Who found it.** The promise audit, once; then an independent test of holds, which made it repeat.

**How it showed.** After each node had been away in turn, a read inside a confirmed hold was `expired` on the third replica. With that replica up, the same `hold add` was refused, and the span that two replicas still had was deleted.

**Cause.** A replica does not count the time for which it is away, so horizons differ. A read went only by its own replica's base. `hold add` dropped the hold if any one replica lacked a part of it.
Together these explain the audit's run, in which a later span was refused two seconds before an earlier one was confirmed. We had wrongly inferred a false confirmation.

**Fix.** `expired` needs a majority's word (E6). `hold add` drops a hold only if every replica that answers lacks a part, and otherwise waits until a majority has it all.

**Tests.** `test_holds_and_absent_replicas.py`.

**Cost.** With two of three replicas down, a read past the retention exits 5, and not 4. So does a read that has to probe there, such as `extent`.

**Wrong guess.** Checking the replica's own list of holds is not enough. One that is cut off has not heard of the hold.
Our first fix worked for ranges only, since the arithmetic of spans drops a single instant.
