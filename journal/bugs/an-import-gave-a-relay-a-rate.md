# An import gave a relay a rate

Found by an independent test of the clients and connectors.

A trip, a reclose and a second trip came at about even steps. The import took those for the GOOSE stream's rate, so the healthy relay was `stale` afterwards, had a gap, and `of()` of it was NaN.

A rate of zero meant both "none" and "not stated". A GOOSE stream now gets no rate, even with `--rate`, which is for a capture's Sampled Values. That costs nothing.

The test is `test_changes_at_even_steps_give_a_relay_no_rate`, in `test_substation_meaning.py`.
