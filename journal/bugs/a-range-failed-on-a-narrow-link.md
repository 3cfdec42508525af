# A range failed on a narrow link

**How it showed.** In an independent test of the limits, a range of 37 MB exited 5 on a sound link of 100 Mbit/s. With a long `--wait` the nodes sent it over ten times.

**Cause.** Only a whole message counted as hearing from a replica. So while a page crossed the link, the reader asked for it again, and asked the other replicas, and each of those sent it anew.

**Fix.**

- Each connection times the long message that is arriving (`Network::inflow`). A read is not given up while bytes come.
- No other replica is asked while a page comes about as fast as any other node's have lately. A replica whose own link is the narrow one is still passed over.
- A repeat is only a reminder. A node that has sent a long answer gives a receipt, which follows the answer through every queue. Only if the receipt comes first is the answer asked for again.
- A scan's first page has at most 1 MiB, since nothing is known of the link yet.

That range now takes 3.7 s, where plain TCP needs 3.1 s, and 38 to 42 MB cross the link.

**Wrong guess.** Taking any arriving bytes as a reason to wait would let one replica on a slow link hold up every read that chose it.

**Cost.** One more round trip for a range whose first block has over 1 MiB. Older nodes ignore reminders, and send again as before. A large live picture may still be sent by two replicas.

**Tests.** `PageOnItsWay.*`, `InflowMeter.*`, `ReadServiceTest.AReminderOfALongAnswerBringsOnlyAReceipt`, `test_no_replica_sends_a_range_twice_over_a_narrow_link`.
