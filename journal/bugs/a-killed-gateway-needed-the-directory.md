# A gateway that was killed for 50 ms stayed out for as long as the directory

**How it showed.** With chains, two groups were paused for 3 s and a gateway was killed for 50 ms meanwhile. Up to thousands of on-time
records were late, and dozens of effects were rejected though their causes were saved. On four groups that was 4 runs of 13.

**Who found it.** The benchmark's checker.

**Cause.** Not the chains. In every failing run the paused nodes were also the directory's, and in none of five that spared
it did a record suffer. A gateway cannot start without the catalogue, so it was away for two seconds, and its streams in the healthy
groups were closed after their grace. Their records were still in its spool, behind effects that waited for the paused groups, and the frontier passed them.
With one replica of the directory up, a start took a second, which is also past the grace.

**Fix.** A gateway with a spool keeps the directory's entries beside it. The next run goes by them if the directory is silent for
250 ms. That is safe since writers already follow moves from an old catalogue, and every message bears the dataset's life.

The copy is used only if it was touched in the last 3 s, plus any grace that was given, and a clean stop removes it. So the new run knows what the old
would have known had it only paused. An older copy would save no stream, and a name in it might mean another sensor by now.

**Tests.** `tests/system/test_restart_without_directory.py`.

**Cost.** A file of the catalogue's size, written again within a second of each change, and as much memory. An earlier release ignores it.

**What remains.** A gateway with no spool, or one that was dead for longer, still needs a replica of the directory to start, [unless `gateway` has records in its spool](a-stopped-gateway-needed-the-directory.md).

**Not reproduced.** Effects were also reported to be rejected when a gateway was killed for 200 ms beside `add_group`. In 22 runs with
76 such kills, on a busy machine and before any of these changes, none was. `bench` excuses a kill by its planned length, so a start
that is slow for want of cores would look like that.
