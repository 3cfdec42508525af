# An effect waited for the tier, and every picture with it

**Who found it.** An independent test of the tier.

**How it showed.** With the tier down, one timed record whose cause had been evicted got no verdict, and `at now` was `unstable` until the tier came back.

**Cause.** The replicas' search for the cause failed, and they said nothing. The gateway asked for ever, while the effect held its seal. The failure also ended the search for every other cause in the same batch.

**Fix.** After such a failure each cause is sought alone. One that is its sensor's latest record is known without the tier. For any other the replica says that it is out of reach.
Once all three have said so, or one has for a second, an effect that holds the frontier is `cause_rejected`, as if its cause had expired. It stays in the late log. An effect that holds nothing waits.

**Tests.** `test_causes_in_the_tier.py`.

**Cost.** An effect can be rejected though its cause is saved, if that is older than the local retention and the tier is down. A gateway of 0.7.0 still waits.

**What we did not do.** A token from a verdict has its record's stamp, and could simply be believed. But that instant is only a hint, which any program may set, so P5 would then rest on the caller.
For the same reason an effect still waits for a cause in a class that is down, and holds its own class back. Rejecting it would break P10 in every outage.
