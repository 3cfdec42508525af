# A thousand pictures a second

## The problem

A live picture of 100 groups takes 300 requests and 300 replies ([how rows travel](how-rows-travel.md)). At 100 pictures
a second that is affordable. At 1,000 it is 600 messages a millisecond, as many as the whole ingest made at the time.
With only 10 groups the reader already took a core, about 33 µs for each request and its reply.

So an `Asker` that starts more than five live questions a millisecond counts itself busy, and trades some lag for
fewer messages. It holds requests whose instant is yet to come for up to 4 ms, so that several share a system call.
The question was what to do about the replies.

## Two designs

**Ask one replica** (7b56a59). It answers when the others' rows reach it inside the next batch. That is a third of the
replies, and with the held requests 133 messages a millisecond in place of 600. Without the others' notices a reader
cannot tell a paused replica from a late gateway, so it had to learn each group's usual lag and hedge 2 ms after that.

**Ask all three, and allow slack** (39b61f0). The read is the ordinary fast one, but says that it can do with being
2 ms later. The replica then asks its gateway for a batch 2 ms after the instant, that batch covers three instants,
and their replies leave together.

`bench scenarios/many-pictures.toml --groups 30 --seconds 4`, alternating, on a 32-core machine that other work kept
full. The cores are the system's own, and are more trustworthy than the tails.

| Design | Answer lag p50, ms | p99, ms | Cores: nodes | gateways | reader |
|---|---|---|---|---|---|
| One replica | 5.5, 6.1 | 461, 18.6 | 16.2, 15.9 | 4.4, 4.3 | 1.9, 2.0 |
| Slack | 3.7, 3.8 | 5.5, 13.5 | 9.5, 9.8 | 3.2, 3.3 | 1.6, 1.5 |

## Why the first guess was wrong

We counted the reader's messages and not what they caused. The first design was made when gateways cut a batch every
millisecond regardless. Once they cut on demand, the next batch, and so the rows, might be 4 ms away. The likely
result, which we did not trace, is that reads often gave up waiting and made the replicas trade rows directly. Slack
removes batches as well as replies, and needs no estimate of lag and no third kind of read, so it stayed.

## When the cores ran out

Reading did not degrade gently. With 20 groups confined to six shared cores, which is about
what they need, 3 of 7 runs answered every picture (p99 26 to 84 ms) and the other 4 answered none. No answer was
wrong. Reads that fall behind the batches in memory queue for the disk's worker, cost more there, and are refused as
`overloaded`, while replicas spend half their time evicted.

We tried three remedies, three runs each, and kept none, since none broke the pattern:

| Change | Pictures answered, of 3,000 |
|---|---|
| The 1 ms allowed to a straggling member widens with the usual spread | 1,087, 3,000, 835 |
| A replica that is overloaded or working is asked again much later | 538, 1, 6 |
| A replica's catch-up of its latest picture does not queue behind reads | 358, 0, 0 |

What broke it was to ask for less: see [overload](overload.md).

## What is still wrong

Thirty groups take 12.2 cores, with a p99 of 5.1 ms, so 100 do not fit 32. No function takes more than 4% of the nodes'
time but the kernel's waking and switching, and the kernel as a whole takes 40%.
