# A newcomer had a saved cause's effect rejected

**How it showed.** The two replicas with the history stalled for 2 s, and an on-time effect of an old, saved cause was `cause_rejected`.

**Who found it.** An independent test of newcomers, on real processes.

**Cause.** The newcomer reported a file that it had yet to fetch as it would a tier that is down, and the gateway gives such a cause up after 1 s.

**Fix.** It says nothing while it has no majority, or has heard a peer with the history in the last 10 s.

**Not taken.** Saying nothing at all. With only newcomers left, one effect would hold the frontier for ever.

**Cost.** Such an effect can hold the frontier for 10 s.

**Test.** `test_an_effect_waits_for_the_replicas_that_have_its_cause`.
