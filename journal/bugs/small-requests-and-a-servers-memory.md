# Small requests and a server's memory

| Request | Took | Cause | Fix |
|---|---|---|---|
| One range of 240 kB | 980 MB of a node | A state for each sensor and threshold | At most 2^24 of those, at the node and the reader |
| 200 parked reads | 783 MB | Only their sensors were counted | Every list of a query counts, and so do 64 MiB of queries that wait for the disk |
| Shares of unknown groups | 350 MB of a collector, for good | A group was never forgotten | 10,000 in a share and 100,000 at once; idle groups that never answered are dropped |
| Reports with long names | 835 MB of the directory | Names were not counted | They are |

**Tests.** `test_costly_requests.py`, `ForgetsGroupsThatNeverAnswered` and `CountsNamesAgainstItsSize`.

**Cost.** None below those limits, which lie far above the reference load.

Forgetting a group at once would have been simpler, but old alarms point to it, and looking each up would have put a search on the live path. So they are swept together, once a second, and only past 1,024 groups.
