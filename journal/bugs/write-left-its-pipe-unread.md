# `write` left its pipe unread

**How it showed.** At 20,000 timed lines a second, an outage of 10 s made 980 of them `late`: those that were in the pipe.

**Who found it.** A tester.

**Cause.** With 131,072 lines unanswered, `write` stopped reading. Its gateway was far from full, so it went on sealing by the clock.

**Fix.** Once a line is timed within two hours of the present (a first try's minute was less than some `lateness`, as a second tester showed), that limit is about as large as the gateway's own buffer: 8 million lines. Bulk loads of old or untimed lines keep the small one.

Holding the seal while the pipe is unread was considered. But some verdicts wait for the seal, and a script whose answers nobody reads would have held every picture.

**Test.** `test_timed_lines_are_read_through_an_outage_however_many_wait`.

**Cost.** In a long outage, a live `write` may take a gigabyte for its answers.
