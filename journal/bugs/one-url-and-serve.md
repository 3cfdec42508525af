# One URL and `serve`

| Request | Showed as | Cause | Fix |
|---|---|---|---|
| A pattern of 4 kB | Other reads hung | A set searched the whole rest of the pattern at each character, under a lock that all reads need | It looks only for a class's name. Patterns are limited, and matched outside the lock and off the reader's loops. |
| 300 conditions | 1.6 GB | A page's events were gathered at once | They are given 4,096 at a time, and conditions are limited |
| Ranges that were not read | 100 MB each | One group's page was merged, printed and copied whole | A merged page has at most 4,096 records. Pages start small, double as they are used, and share one allowance among a reader's scans. |
| Large pictures, not read or watched at 1,000 a second | A picture for each client, or a hundred | Only their number was limited | Large answers share 512 MiB, and so do a subscription's pictures |
| Many large pictures at once | Up to 256 of them, each with its text | That share was taken only once an answer had been built | Before it reads, a request takes room for its sensors' pictures, by the catalogue, out of 1 GiB |

**Tests.** `test_costly_requests.py`, and `OnlyPatternsAreLimited`.

**Cost.** A long range takes about five more round trips to reach its full pace, and many at once use smaller pages.
Where a whole picture is over 4 MiB, a request with a filter first asks the directory, to learn how much it selects.

A limit on the bytes of all patterns would have refused a thousand honest prefixes. Only sets are costly for their length, so only they have one.
