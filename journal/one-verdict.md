# One true verdict for each record

## The problem

In [816,000 seeds](strict-checks.md#816000-seeds), six records were `saved` and then `late`, six effects were rejected for causes that were
saved, and 32 runs did not resume. Three more faults were known from drawn scenarios and from reading the code. Each kind comes about once in
20,000 seeds or less, so we kept 16 to 24 cores sweeping the latest build and traced whatever they found. Each mend in the table has a unit test.

## What the seeds were

| Seen | Cause | Mend |
|---|---|---|
| `saved`, then `late` (7172379 and four more) | With `frontier = majority`, a replica counted delivered batches only in the latest term that it had a row of, but its frontier in its own. So the frontier passed batches that a search for keys left out, and a standby logged them. | Both count every term. The simulator now holds each replica's frontier to its delivered seals. |
| The same (7466426) | A standby whose clock was an hour behind logged an untimed record at once. | [It hands it to the writer](#an-untimed-record-of-a-pair). |
| No verdict (7008500) | A side stream stamped its batches by the wall clock. Replicas never take a wild one, and it cannot be stamped again. | By the gateway's own clock, and at most `max_skew` past the frontier |
| No verdict (7042771, 7171916) | A standby gets no rows, so nothing set its wrong clock right. | Answers about the frontier carry the node's clock. |
| No verdict, and no frontier (7167533) | Tails needed a picture at the new floor. That waited for the frontier, which an effect held, which waited for those tails. | The picture is taken at the frontier. |
| The same (21520799) | A look-up in a sensor's former group waited for that group's frontier, which an effect of that very key held. | The note of a move names its own batch, and that will do. |
| No verdict (21604143) | A sync of the spool failed, and the stop that followed counted as clean. | Those files are in doubt until they go, and the span is reported. |
| The same (22267834) | A spool that began on a full disk counted as sound before it had a marker, so a kill went unreported. | Its trouble ends once that is written. |
| The same (17019247) | A replica lists the moves of batches that it later discarded, and a standby waited for ever to follow one. | Tails say up to when they show every move. |
| `saved`, then `late` (28825788) | A writer that had been replaced unawares went by its successor's frontier. | It takes none from a later term. |
| `invalid`, on 300 machines | A gateway started with part of the catalogue, which lacked its spool's sensors. | Those records stay in the spool until it has them. |
| A client misses its own change (23503317) | A replaced writer of the directory said that it had nothing newer. | A refresh must reach the confirmed version. |
| A replacement never ends (7968252) | A base is pinned for 1 s, with a rest of 200 ms. A copy that took just over a second always asked again in the rest, and got a base that moved on. | No base is offered in the rest. |
| `out_of_order` (21437236, 21633477) | Records that were only in the spool stayed behind when their sensor moved. A standby's untimed ones stayed in its late lane when it took over. | Both go before the sensor's later records. |
| The same (17767402) | A record waited only if the one just before it was missing, so a `future` one hid the gap. | It looks past rejected records. |
| `cause_rejected` (23423474, 25404260) | With an old catalogue, the effect's gateway never asked a group that the sensor had come back from, or did not know the sensor at all. | Replicas always tell of its moves. An unknown sensor waits for the catalogue. |
| The same (23629378) | Two groups each said, twice and long ago, that the sensor was in the other. | One must have had the sensor. |
| The same (23560472) | A gateway that was stopping had dropped its sources, and took them for read. | It gives nothing up for lost. |
| The same (25444817) | The cause's gateway was following its sensor into a group that it could not reach, and said that it lacked the cause. | While it holds a frontier for that, it holds the cause. |
| The same (18512886) | A replica of an archive, cut off since before the stream opened, said that there was no writer. | A second must agree. |
| `future` (23403705) | A straggler and half a backlog, taken together, looked like steady arrivals, and gave a clock a correction of 99 ms. | No estimate is made while records rush in. |

A seed replays only on the commit, and with the `--only`, on which it failed. One run with no verdict (20280582: a pair, with failing disks and power losses) is
not traced. It may be the spool's marker again.

At 9d2e62e we ran about 73,000 mixed seeds, and 60,000 that strike only gateways. Two failed. One is of P10 (33050795). In the other (33067396), a dead script's
batches went on arriving for over a second by a slow link, so its successor took it for a live rival and answered `unknown`. That is what the rules say, and nothing
wrong is stored, but the simulator does not excuse it. It is not mended: a rival could count as alive only while its seal keeps up.

## Choices

### `future` is decided as the record comes

It was decided when the record was judged, by working back to its arrival. But records wait in parcels, drafts and files that keep one time
for many, and each of those made a record seem newer than it was. We had mended that twice. Now a record that seems too far ahead is set aside until the
clock has been read again, since the process may have been paused, and is then marked. The mark is a flag, so it goes wherever the record goes.
It is dropped only if a clock has since been set right. That removed a class that remembered long turns, and one kind of waiting.

### An untimed record of a pair

A writer saves an untimed record however late it comes, so no frontier shows that a standby may log it. The standby used to wait 4 s.

| Option | Why not |
|---|---|
| The writer looks up every untimed key | It costs each a round trip, and the entry may still be on its way. |
| The standby takes over to save it | A pair that each hear something would take turns for ever. |
| **The standby hands it to the writer** | Chosen. Only the claiming stream judges it, and it is saved where it used to be late. |

The standby keeps the record until a look-up finds its key, so a lost message costs 100 ms. Records from the far future go the same way; they were counted as lost after a minute.
It rides as a new field of the question to a writer, which an older program ignores. No rule of the group's protocol changed.

### A spooled record that the group already has

Asking for each recovered record's verdict would make the drain of a long outage several times dearer. So they are first sought as runs of keys, as
before, and only the few that are found are asked about again.

### An effect whose cause's gateway lapses

This one we could not mend. A gateway holds an untimed cause, and is cut off for longer than its grace. The effect has a time, so it holds its own
group's frontier, and P12 forbids it to wait. By P5 it cannot be saved. The gateway returns, and the cause, which is never late, is saved (7781160). A timed cause
can do the same if its group's frontier is still beneath it then, or if the other of a pair takes over without having heard it.

| Option | Why not |
|---|---|
| The returning gateway rejects such causes | It throws sound records away, only to make another's verdict look right. |
| The effect waits until the frontier of the cause's group has passed it | That does nothing for untimed causes. After half a second of chains it takes a round trip for each effect, and lifts can deadlock it. |
| The effect lets the seal pass, and is `late` | It is rejected all the same. |

So the simulator's check was wrong to demand it. It excused any outage within a stall bound of the cause's arrival, which was too much and too little. Now the cause must have been
unsaved when the effect came, its stream must really have ended, and an outage must explain that. Sweeps under it found the mends of `cause_rejected` above.

### An archive's writer

It is now a class of 170 lines, on a base that it shares with the live writer. The door, the live lane, the sealer and the pacer no longer know of archives.
Claims and causes still do, since nothing closes an archive's stream for silence. Of 300 seeds, all but 11 sent the same bytes as before. An import of 3 million rows took 1.3 to 1.6 s either way.

We had hoped that it would shrink the gateway, and it added 380 lines: an archive needs claims, look-ups and causes too. The gateway has about 10,000 lines, where we meant it to have under
6,600. We read all of it for repeated logic and dead paths, and found a few dozen lines.

## What we got wrong

| We thought | But |
|---|---|
| Two verdicts came from the gateways, since every such run had a pair | Five of six were a replica's fault, which only a standby's search could show. |
| A cause has lapsed only if its sensor has no stream | One of a pair can take over at once, and truly lack it. |
| A test of the look-up after a move passed because of the mend | It passed without it. The next writer's old catalogue had moved the sensor back. |
| Effects were rejected too soon by a race with the successor | Four of six such runs had a `lateness` of 30 ms, and effects went by the catalogue's shorter one. They now take the longer. |
