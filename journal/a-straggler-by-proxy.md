# Passing a straggler by proxy

## The problem

The default frontier waits for every member of the epoch. Getting past one that trails took [a wait and a round trip](passing-a-straggler.md#whoever-waits-names-the-view), and on busy hosts some
member trails in nearly every picture. On 30 machines a collector had two rows from every group after 3.7 ms at the median, and 13.5 at the p99. Its last share left after 6.3 and 20.1.
The goal was a p99 within 1.2 times that of `frontier = majority`.

## The candidates

| Candidate | Outcome |
|---|---|
| The asker's request already authorises the eviction | Built, as rule V7 |
| Two replicas send the data | Built, for far links only |
| Gateways seal on their own clock | A period of 1 ms overloaded the three cores of the test in each of three runs. The 2 ms that far gateways had used doubled their batches, for no gain that we could see with a reader that asks 3 ms ahead. |
| The two quick replicas evict the third | Not built. It saves half of a round trip for six more messages, and a proxy saves all of it. |
| A standing subscription | Not built. Asking 10 ms ahead, not 3, has the same effect on a picture's path. On 30 machines its medians were 6.0 and 6.6 ms, against 7.2 and 9.4. |

## Why a proxy, and why only one

Any two rows are safe, so the plain way would be to answer by them and evict afterwards. But that is the majority frontier by another name. One reader could go by replicas A and B, and another by A and C,
and no epoch's members would hold all that had been answered.

So in each epoch a replica gives its proxy to one asker. At most one asker can have two, and it names at most one view, which comes straight after that epoch. The model holds such a view to the same check as any other:
the members of a later epoch hold what an earlier one delivered. That check fails if a proxy is given twice, or if the marks are ignored. It holds with two terms, and with a term, a view and a crash (24 million states).
Two views did not finish in 8 GB, after 46 million.

The replicas hear of the view half a round trip after the reader has its answer. If the asker dies first they never do, and go on in the old epoch, which asks more. No ack goes by a proxy.

With no round trip to hide, there is no reason to evict early. The asker waits until every other group of its picture or share could be answered, and 0.4 ms more. A swap in a view of two still takes a round trip,
since the old view may deliver more than the learner holds.

## What each gains by itself

Commit fac1631b has each behind a switch. These are `scenarios/stragglers.toml` with five groups and 500 sensors, on three cores beside compilers: three runs of 15 s in turn, sorted.

| | p99 ms |
|---|---|
| Before | 7.7, 7.7, 9.2 |
| Proxies alone | 7.6, 7.7, 7.9 |
| Two copies alone | 7.3, 9.0, 10.4 |
| Before, with the majority frontier | 6.1, 6.6, 8.1 |
| **Both, as kept** | **5.0, 5.9, 7.9** |
| The same, with the majority frontier | 4.6, 5.4, 6.2 |

Neither gains much alone, which is why [two copies were once dropped](collectors.md#the-ways-that-we-compared). The straggler is the data's source in a third of the cases, and that is enough to keep the round trip in the p99.

The whole scenario on a quiet machine of 32 cores, three runs of 12 s in turn:

| | p99 ms, default | With the majority frontier | On two members, default |
|---|---|---|---|
| 0.6.0 | 5.4, 5.4, 5.4 | 5.2, 5.1, 5.0 | 1.5 to 1.6% |
| 967e97b5 | **4.4, 4.6, 4.5** | 4.8, 4.8, 4.6 | 2.1 to 2.3% |

So 0.6.0 met the ratio in this scenario too. The majority frontier is now a little the slower, presumably because it evicts too seldom to learn soon that its links are far.

On 30 machines like runs differed by a factor of three, so we compared stages within one run instead. The time from the slowest group's second row until the last share left:

| | p50 | p90 | p99 | The share's p99 over the second row's |
|---|---|---|---|---|
| Before, one run | 2.6 | 4.0 | 6.6 | 1.49 |
| Both, three runs | 0.7 to 0.9 | 0.7 to 1.5 | up to 1.7 | 0.96, 1.01, 1.16 |

Those are differences of quantiles, by clocks that may be half a millisecond off. [On 300 machines](the-last-milliseconds.md) the two frontiers could not be told apart from the noise.

## What it costs

- Evictions are about twice as many on busy hosts: 15 a second in each group, against 8. The time on two members was 29%, against 27% in one run of the old rules.
- On far links a replica more builds each part, and a collector takes in twice the bytes. A link is far if three evictions in four take from 0.6 to 25 ms. So a crowded machine, where some are quick, and a full link, where they are slower, keep to one copy.

## A loop that a unit test found

A learner was not asked for its row. If it was readmitted before the instant came, it was asked only then, a round trip late, and so was evicted again. A learner that has been within 50 ms of the frontier is now always asked.
