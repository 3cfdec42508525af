# A range failed on a narrow link

**How it showed.** In an independent test of the limits, a range of 37 MB exited 5 on a sound link of 100 Mbit/s. With a long `--wait` the nodes sent it over ten times.

**Cause.** Only a whole message counted as hearing from a replica. So while a page crossed the link, the reader asked for it again, and asked the other replicas, and each of those sent it anew.

**Fix.**

- Each connection times the long message that is arriving (`Network::inflow`). A read is not given up while bytes come.
- No other replica is asked while a page comes about as fast as any other node's have lately. A replica whose own link is the narrow one is still passed over.
- A repeat is only a reminder. A node that has sent a long answer gives a receipt, which follows the answer through every queue. Only if the receipt comes first is the answer asked for again.
- A scan's first page has at most 1 MiB, since nothing is known of the link yet.

That range now takes 3.7 s, where plain TCP needs 3.1 s, and 38 to 42 MB cross the link.

One run of `benchmarks/limits.py`, on a busy machine, with records of 400 bytes that are mostly still in the log. The share of the link counts only the values' bytes, and `write` sends three copies.

| | 4.8 MB at 10 Mbit/s | 48 MB at 100 Mbit/s |
|---|---|---|
| `write` | All of the link, 0.97 times its values | 91%, 1.11 times |
| A range of the past | 55%, 1.80 times | 76%, 1.24 times |
| A range up to now | 55%, 1.76 times | 69%, 1.40 times |

So a short range still costs a few megabytes too many. Its first pages seem to come from several replicas before the link has been measured. That was not traced to the end.

**Wrong guess.** Taking any arriving bytes as a reason to wait would let one replica on a slow link hold up every read that chose it.

**Cost.** One more round trip for a range whose first block has over 1 MiB. Older nodes ignore reminders, and send again as before. A large live picture may still be sent by two replicas.

**Tests.** `PageOnItsWay.*`, `InflowMeter.*`, `ReadServiceTest.AReminderOfALongAnswerBringsOnlyAReceipt`, `test_no_replica_sends_a_range_twice_over_a_narrow_link`.
