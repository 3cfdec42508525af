# The deterministic simulation

## The problem

The models check the rules, and the system tests a few dozen faults. Neither covers the code under a third fault that
lands in the middle of the recovery from two others. That needs millions of runs, so each must cost milliseconds.

## Choices

**Whom to believe.** The first idea was to ask each replica for its picture after every event and compare them. That
costs a query for each event, and three replicas can agree on a wrong answer. Instead a checker reads the wire, works
out from the rows what is delivered, and turns each claim into a constraint on the future: once anyone has called T
stable, a later delivery at or beneath T fails at once. Pictures are then only spot checks of the store.

**Check the pledge, not only the loss.** An ack before the sync loses a record only if two disks then lose power at the
right moment. So the checker also remembers what each replica said that it held or promised, and checks that after each
restart. One power loss is then enough.

**Few kinds of fault in a run.** Each seed leaves out about half the kinds, and draws its pace and durations on a
logarithmic scale. A change of term lasts about a millisecond, so a third of the faults arm another that fires just
after some kind of message, and one kind of message can be held back on one link. We did not measure these
choices one by one; the planted bugs measure them together.

**Processes, not threads.** A failed check aborts, as in the product. Children run 25 seeds each, and the parent reports
the seed at which one died. So a crash, a sanitizer's report and a broken promise all look alike.

The protocol was ready before the store, so its first 30,000 seeds ran on a throwaway store.

## What it found

Within the promises' model, none of the first seeds showed the group protocol or the store giving a wrong answer or losing a record. Their rules had been
model-checked, and the models have no liveness. All but one of the bugs in them were ways to stay stuck, and four were of one kind:
a healthy disk counted as a bad one, so that one truly bad disk made a majority.

| Bug | About one seed in | Fix |
|---|---|---|
| The empty newcomer of a replacement counted as a bad disk. A power loss and one wiped replica ended the group. | 150 | It catches up with no vote first, which adds a term. A dead replica that stays no longer stalls the group for the whole copy, either. |
| The store drops a closed clock stream. A replica whose accepted config still listed it looked damaged. | 3,000 | Such a stream is not required. |
| A replica accepted a cut that never committed, then dropped those batches as a later commit told it to, and looked damaged. | 50,000 | It notes that in its vote first. |
| A replica that had not heard that it was leaving proposed for ever, and always first. | 10,000 | After a failed term, replicas take turns. That was not enough: a million seeds showed it restarting the others' longer timeouts, so now it also stands back. |
| A newcomer had promised a term that died, above the one that committed. It may not propose, and nobody else knew. | 30,000 | Its Hello says so. |
| A stale request undid a later replacement, and two replicas wiped each other in turn. | 12,000 | A request names the replacement that it follows. |
| The term that cancelled a replacement had a cut that only the dropped newcomer held, and nobody asked it. | 10,000 | Fetch from any replica that the config names. |
| A replica that got a Wedge before its Create ignored the Create, and counted as a bad disk. | 20,000 | It takes the Create. |
| Replicas with full disks refused a writer's batches, then closed its stream as silent, so on-time records were late. | 200,000 | A refusal restarts the count. |
| A copy of a base ran at a fixed pace, and never caught a group that ingested faster. | 150 | It speeds up while it is not gaining. |
| If a replica that stays died during a replacement, the directory waited for it for ever. | 4,000 | It gives the replacement up. |

The gateway had no model, and its bugs were worse.

| Bug | About one seed in |
|---|---|
| One node's wild clock could outvote the gateway's, and that node then accepted the seal: the group was sealed 12 hours ahead. | 3,000 |
| A sensor that moved while its records waited had them rejected as late. | 500 |
| A standby pair dropped an on-time record that both had heard, with no verdict. | 6,000 |
| A correction learnt under a wild gateway clock made a sensor's records `future` for ever. | 10,000 |
| A rejected key was judged again, and got a second verdict. | 10,000 |
| Waits for causes piled up, and one stream's seal fell ever further behind. | 12,000 |

Most of those rates rest on one or two seeds.

## A million seeds

Seeds 2,000,000 to 2,999,999 on 8a89800 gave no wrong answer and lost no saved record. 47 failed in other ways, from six causes.

| Seeds | Failure | Cause | Fix |
|---|---|---|---|
| 29 | A replica had not caught up 10 s after the faults. | A copy sped up only after a whole round at its polite pace, which was below the ingest. In one seed that round took four seconds. | A file is copied at least eight times faster than it was written (5ee7142). |
| 7 | The directory did not replace a stopped replica. | It counts silence in rounds of asking. Each change of settings cut a round short, and that round counted for nothing. | It counts for what it lasted (9c70c5d). |
| 5 | An on-time record was late (P10). | Full disks refused a writer's batches, and the group took that for silence. | A refusal restarts the count (c9b9694). |
| 3 | A gateway's seal stood still for good. | A wait for a cause ends once the cause's writer has sealed past its start. That start had been read from a wild clock, far in the future. | The start is kept by the steady clock (953617a). |
| 2 | A new group was stuck for good. | It had started without a replica that missed its Create. That one counted as a bad disk, and then another disk was lost. | The first term waits for every Create (a7db2e1). |
| 1 | An on-time record was late (P10). | A standby took over the group that a sensor was moving to, and sealed past the move. | [A successor guards its floor](standby-gateways.md) (a1c18e9). |

Two of our guesses were wrong. We blamed the slow copies on the simulator's 1 KB chunks, but the copy spent most of its time
resting. And we took the stalled seals for two gateways waiting on each other's causes, which ends after a second.

A seed that passes on a later commit proves little, because any change gives it another run. So we put the first four fixes alone
onto 8a89800 (the fourth in an earlier form), and their 44 seeds passed. Even then a run parts from the old one where a fix first
acts. Of the five with full disks, four then drew other faults, and we had traced only one. Of the 29, we read two message by message.
The last two causes rest on traces, and on tests that set up such faults.

## After those fixes

30,000 new seeds on bcacf3c found two more stalls. In each, a member stopped while it held
every batch and its writer could send no more, so it never seemed to trail and was not evicted.

| Bug | Fix |
|---|---|
| It had not adopted the latest view, which could then never be in force. | That counts as trailing (1e517b9). |
| The writer had missed its last row, and only the peers knew that the batches were delivered. | A replica answers a poll with the other members' rows too (6b837a8). |

Both holes are older than the million seeds, and we do not know why those missed what 30,000 found. Then 15,000 seeds from 5,000,000
on 6b837a8 all passed. That is too few to have shown most of the causes above, so others as rare may remain.

## Overload

A long run on real processes had rejected 48,714 on-time records, just after a healthy gateway's streams lapsed. No seed had shown that, because
a simulated node was either stopped or infinitely quick. With nodes that take milliseconds to read each batch, behind queues that overflow, one
seed in 3,000 did. That run's logs are gone, so this is a cause with the same symptoms, and not proof that it was that run's.

Silence meant that a stream had not *grown*. But after a drop, a slow link delivers seconds of batches from beyond the gap, and of repeats. It
took four fixes, each found by a further seed.

| The stream was closed though | Fix |
|---|---|
| its batches were arriving, but none was the next | Any batch restarts the count, unless the writer has sent an invalid one or a wild seal. |
| its link was busy with another group's batches, and all of its own were dropped | A batch out of turn counts for every group on that link. |
| one replica heard it, but the writer had missed a change of roster | A replica tells a new writer its config. |
| one replica heard it, and the other two were a quorum | The Hello says so. |

The price is that a writer which can send but not hear, and has a gap, holds the frontier until it hears again.

The same long run had a record both stored and rejected. A unit test gave it at once: a retry whose key was past retention was `invalid`. The
simulation had let `invalid` pass unchecked. Checked, it showed a second way, a retry at a gateway that may no longer write. Both are now `unknown`.

## Two holes in replacement

**A former roster came back, and forked the group.** This is the one wrong answer that seeds have found in the protocol. C is replaced, and
later B. A is then put back from a backup older than both. R1 makes sure that both replicas that stay know of a replacement, but B had since
left and deleted its data, so A, B and C looked like the first roster with one empty disk. The model has one replacement, so it could not see
this. In the seed, B had had an old disk as well; a story then showed that one bad disk is enough, if C was dead and never heard that it had left.

A replica that leaves now keeps that term's number, and no older base is built on (R2). If that disk is lost too, the three are exactly a
first roster after a power loss, and nothing in the group can tell. The promises list that, and the simulation leaves it out.

**Nobody would propose.** A leaver may not. After a cancelled replacement and a power loss, A and B each knew only the config in which it
was the leaver, and C was empty. Now such a replica tries after a second, and the reports decide.

## The second million

Seeds 20,000,000 to 20,999,999 on 3df3c9b had the faults above, frames, old catalogues and the majority frontier as well. None gave a wrong picture,
range or digest, or lost a saved record. 15 failed, from seven causes. Each replays on that commit, where we traced it.

| Seeds | Failure | Cause | Fix, and its test |
|---|---|---|---|
| 20029415, 20271844, 20316985, 20615435 | The frontier stands | Effects at or beneath a new stream's floor waited for their causes, and held its seal at the floor. The other site's effects waited a second each for that seal, and the first site's for those. With only "a late effect does not wait" switched on at 2.5 s, all four passed within 300 ms. | [The gateway's new design](two-lanes-and-a-spool.md); the check of P12 |
| 20904709 | No answers | Effects held all four seals. A pair also took one group from each other, 15 times, before any wait of a second could run out. That switch did not cure it. | The same |
| 20846890 | The frontier stands | Each of a pair wrote one group and stood by for the other, with 64 KB of buffer. No record or look-up held either seal, so both had stopped reading their sources: each was full of what it kept for a frontier that waited for the other. | The same |
| 20076479 | A saved key is `invalid` | A restarted script took its dead predecessor's stream for a rival's. Its catalogue was old, so it knew nothing of the group in which the key was saved, and called the key new. | The same; no `invalid` passes now |
| 20893434 | A site saves nothing | A gateway started with its clock 228 ms ahead, and noted a tracked sensor's correction as +72 ms for +5. The next one inherited that, and moved it to −44 when its own clock was outvoted. Every later record was late, and a correction rises by only 500 ppm. | An inherited or moved correction is measured again (fc735ed) |
| 20026481, 20054365, 20103901, 20434511 | An on-time record is late (P10) | Overloaded replicas were over half a second behind on the writer's link. What they read from it was for a closed stream, or in turn for another group, so it counted as no sign of life, and the newer stream was closed as silent. | Any old batch counts for all its writer's streams. Story `old-batches-on-a-slow-link-are-no-silence` |
| 20047524, 20140685 | A replacement does not finish | After a power loss, one of the two replicas that may propose was empty. The other had an old config, by which it lacked a quorum, or was the newcomer. | It tries if a peer that may not propose has promised a later term. Stories `stayer-*` |
| 20670712 | No acks | The simulator's mistake. A found damage and restarted 0.4 ms before C was stopped for good, which is two faults. | It waits until all have caught up together. |

We had guessed that the four late records were the gateway's fault too, and that the seven stalls had one cause.

They reached 74 of the 80 rare paths.

| Times reached | Paths |
|---|---|
| Never | Three limits on queues; a writer whose stream is forgotten; a group that the reader's catalogue lacks; a former roster that is not revived |
| 2, 4 and 45 | A sensor with another writer; a leap second; a read that is shed |
| 288 to 977 | An accepted cut overruled; a whole base copied for a damaged file; a replacement given up; a query's file deleted; damage found by the scrubber |
| Over 1,000 | The other 66 |

## What still fails

Beyond the model, [damage to a log's last writes](log-recovery.md#damage-that-cannot-be-known) cannot be told from a torn tail.



## Where the simulator was wrong

- It took a provisional reply's row, sent after a slow query, for a replica that was active after a promise.
- It held a replica to its pledges while damage lay undetected on its disk, and after it had been replaced and had wiped itself.
- It stopped one node for good while another had undetected damage, which is two faults.
- It expected a new group to form while one of its roster was stopped. The first term needs them all.
- A planted bug once counted as caught by a seed that failed without it too. Each catch is now replayed on the sound code.

## Fuzzing

The wire, the batch and the log survived. A forged retention overflowed in a node, which now refuses it. The
cluster file did not survive: toml++ 3.3 asserts on `[#` just before it would
report the error, so its assertions are now off. It also reaches a `__builtin_unreachable` on an accented letter
outside a string. Built with g++ that gives the right error, and we left it, with that one check off in the fuzzer.
