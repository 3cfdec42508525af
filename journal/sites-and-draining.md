# Sites, draining and shrinking

## Far replicas

**Problem.** The patience of a group follows its nearer two replicas, and a reader evicts whoever trails by 0.6 ms. A replica in a far site was thus evicted and readmitted without end.
With round trips of 2 to 30 ms, six runs of `benchmarks/site_loss.py` each had from 5 terms to 90 views in 5 s with no fault.

| Option | Outcome |
|---|---|
| Keep a replica out for longer after each eviction | Not built. On a busy machine every replica is evicted now and then, so groups in one room would sit at two members. |
| Let any long round trip raise the patience | Not built. A sick link inside one site would teach its group to wait. |
| Let it do so only between nodes whose labels name different sites (V6) | Chosen. A cluster with no sites behaves exactly as before. |

Afterwards all 15 runs with a 30 ms link had no change. With 2 ms links, three of six runs still had some (17 views, 8 views, 2 terms), at a load average of about 100 on 32 cores. We take those for stalls of the machine, and did not prove it.

Two things went wrong on the way. A far learner was never readmitted, because it never has the latest batch; it now needs only to keep pace.
And a takeover sometimes took eight terms and up to 1.9 s. Any term over 20 ms counted as an outage, which starts the writer's silence again, so the next term's reporters overruled the takeover.
The first story for it passed 100 seeds. Only with all links slow and a batch every 2 ms did it fail, 7 times in 15.

**Cost.** Acks and pictures wait for the furthest site, and a stalled member is evicted 20 ms and two round trips later.

## Two sites

A lone replica could already be recovered by starting empty nodes under the ids of its dead peers. Stand-ins (I5) are the same forced term with other ids, so no model was changed.
Rewriting the survivor's stored roster would have been simpler, but the spares would then catch up and form an ordinary quorum, with no new branch to shut out the lost site.

## Draining

The mark is in the catalogue and the directory makes the moves, so a drain outlives its command. `plan_drain` both chooses each move and words each refusal, so the command and the directory cannot disagree.

## Removing a group

A removed group takes no sensors, and its replicas are drained to the remaining nodes. It is **not sealed** for ever, though that would make it cost nothing.
A gateway that is away during the move still has to write its note there, and a group whose frontier is the end of time expires nothing. So it idles like any empty group, and makes pictures wait out the lateness.
