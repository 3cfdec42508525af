# Three checks were too weak

**Who found them.** A review of the tests.

| Check | What it missed | Now |
|---|---|---|
| The audit's holds of triggers | With classes it joined all holds before it compared them, so a trigger that joined none would pass. | Two may overlap only if each has firings of its own, and one between them precedes another sensor's. `test_holds_overlap_only_where_another_class_has_bridged_them` |
| The wait for an idle script | It repeated until the command had once taken a second. | One trial, beside a stream that cannot lapse. It fails with the wait taken out. |
| A forged seal in a row, whose sum with an age overflowed | Only the collector's fuzzer reached it. | `GroupLink.AnEvictedReplicaCountsIfItsSealIsAheadByAnyAmount` |
