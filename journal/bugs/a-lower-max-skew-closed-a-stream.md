# A lower `max_skew` closed a sound writer's stream

**Who found it.** An independent test of the core.

**How it showed.** One sensor was 10 s ahead, within a `max_skew` of 20 s. When that was set to 100 ms, on-time records of the same script's other sensor were `late`.

**Cause.** The replicas had the new setting up to a second before the writer. They would not store the batches that it built meanwhile, and closed its stream after the grace.

**Fix.** A replica goes on allowing the stamps that the old setting would have allowed for 3 s more. Seals go by the new setting at once.

**Cost.** None that a sound writer can see.

**Test.** `test_lowered_skew.py`.
