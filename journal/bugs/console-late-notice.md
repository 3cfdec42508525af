# A past window gave no notice of a new late record

**How it showed.** A late trip was written inside a window on the screen. No notice came until a reload. Once shown, it had a second mark at the window's edge.

**Cause.** A fixed window was read again only with late records on. The point that carries a state to the edge kept the record's flag.

**Fix.** Every window is read again each 5 s, unless it is pinned to a revision. Only records are marked.

**Test.** `test_a_past_window_tells_of_a_late_record_that_comes_into_it`.

**Cost.** An open page repeats its reads every 5 s.
