# A restore from a tier went by its own clock

**Found by** an independent test of the tier.

**How it showed.** With the command's clock two minutes slow, only 100 ms after the cut were `lost`. Instants for which the old cluster had answered gave other pictures.

**Cause.** The span ended at the command's wall clock, plus at most 10 s of the `max_skew`.

**Fix.** It ends at the later of the command's clock and the middle of the nodes', plus the whole `max_skew`. The command refuses if those are behind the old cluster's newest snapshot, or if its own clock is over 10 s ahead of the nodes', which would have sealed the future. Both checks come before any change.

**Other ways, and wrong turns.** The latest of all clocks would let one wild node in 300 block a recovery. The first version also believed a step that most nodes' wall clocks had just taken, though the nodes themselves did not. An independent test stepped two of three by a day, and the next day was `lost`. That is now refused. The first try at that also asked the directory's replicas, but only a live group keeps its former time. So a cluster with no live dataset still believes such a step. If the command and most nodes are slow together, by less than the time since the last snapshot, nothing shows it: no object's date is trusted.

**Test.** `test_the_lost_span_does_not_go_by_the_clock_of_the_command` and `test_a_step_of_the_nodes_clocks_does_not_make_the_future_lost`.

**Cost.** A dataset with a `max_skew` of over a minute rejects records for the rest of it after a restore. The command takes a moment longer.
