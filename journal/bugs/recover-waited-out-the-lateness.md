# `recover` waited out the lateness, and blamed a sound node

**Who found it.** An independent test of [the fix before](a-lost-sensor-came-back-in-one-group.md), which caused it.

**How it showed.** With a lateness of over 30 s, `recover --trust-disks` for lost sensors took a minute, and exited 5 with "node 0 does not answer".

**Cause.** To see a finished script's last records, it read a picture a whole lateness past that script's seal. Such an instant is stable only after up to twice the lateness, and the call gave up after 60 s.

**Fix.** It asks as a sensor's next writer does: for the lost sensors' tails, which cover every delivered batch, and then for the last record by its key. Neither waits for a frontier. A sensor whose writer is still running now gets its true layout too.

**Not taken.** A longer patience would have made the command wait for up to two hours.

**Test.** `test_recover_does_not_wait_out_a_long_lateness`.

**Cost.** A round trip to each group for each 4,096 lost sensors, and one for each 16 that have a record which is not stable yet.
