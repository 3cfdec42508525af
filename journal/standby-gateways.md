# Standby gateways

A dead gateway holds the whole frontier for its grace. A standby that hears the same sensors should cut that to 20 ms, and store
nothing twice.

**The pair is symmetric.** We first thought of a primary and a standby. But a primary that restarts and takes its slot back at
once lacks the records that arrived before it started, which the standby had not yet stored. So both only ever take over from
silence, group by group, and one that was taken over just opens another stream in the same way.

**It needs little of its own.** A standby is a gateway whose stream has not opened yet, so at first its records waited in the same
queues as any that cannot be judged. On takeover it reads the sensors' tails like any new writer. It also reads the records stamped above
the new floor, since a record that was overtaken on its way may have to fit between two that the other gateway stored.

**What it may drop was wrong twice.** The first rule dropped a record once the frontier had passed its base time. The simulator
then lost records with no time of their own: the writer had them parked behind a cause, and those do not hold the seal. Random
scenarios on real processes lost 18,162 late records in one run: they are beneath the frontier from the moment they arrive,
before any late log has them. Now, in a pair, every waiting record holds the seal, and a record is dropped only once the frontier
has passed its *arrival* by 5 ms. At a takeover, those that came on time and are beneath the floor are known to be stored; the
rest are looked up.

To keep those look-ups short we then searched only the recent past for everything that a standby held. A delayed duplicate of an
untimed record was missed, and got a second verdict. The short search is now only for records that are late in any case.

With 20 groups at 8 million records a second and a gateway killed, the worst answer at the kill took 13.0, 13.4 and 12.8 ms in
three short runs, of which 10 are the wait for silence.

**"On time here" did not mean "saved there".** A record can reach the standby on time and the writer late or never, and the writer
may seal past it and die before its late log has it. The standby dropped such a record, which then had no verdict anywhere. Now
it reads the last 20 ms beneath the floor along with the tails, drops only the keys that it sees there, and looks up the rest. A
frozen writer had a like fault: it dated the records that it took back by the start of their batch, which was before the freeze.

**A move can be split between the two.** About one simulator seed in 40,000 had on-time records come out `late`. The writer noted
a move at M and held the new group's seal there; the standby took that group over, knew nothing of M, and sealed on. We first
thought of holding the seal for every sensor that the catalogue shows as moving, but the catalogue may be a second old, and in
that seed it had already changed back. So the groups are asked instead. A pair notes a move only once the new stream is acked at
M, which puts M at or beneath any successor's floor. A successor keeps its seal a nanosecond past that floor until each of its
other groups is either its own or has a frontier past the floor with no move left to follow. Frontiers now come with the moves
beneath them, which also ends the polling for moves, and stops a standby dropping records by the frontier of a group that the
sensor has left.

The test for this found a stall that was there before: a writer cut off from the old group with its note unacked held the new
group at M until the link came back. It now falls silent there for some tens of milliseconds, so that the other takes over if it is alive.

## At full size

A queue for each sensor was simple, and at 100 groups it saturated the machine. A standby now keeps its input as it came, in
parcels of a millisecond that it drops unread, and replays what is left at a takeover. It gathers its input for 3 ms, asks for the
frontier every 10 ms in place of 5, and renews its request every 100 ms in place of 20. Twenty standbys take 1.7 cores, of which
a third is the gateway's own code.

The goal of 20 ms is met at 5 groups, and mostly missed at 100, where the machine is three quarters full. Single kills there
stalled answers for 34 ms (6726cc9) and 11 ms (ba1da2d), and a run of eight kills for 50 ms at worst.

| | 5 groups, one kill | 100 groups, four kills |
|---|---|---|
| The stream is open, ms after the last seal | 11 to 12 | 12 to 22 |
| The tails have come | 12 to 15 | 17 to 29 |
| The backlog is sent | 13 to 17 | 18 to 29 |

Every step waits for a core, and the nodes then have 20 ms of records to store at once. In two further kills of that run the
neighbours stalled, other standbys took over from live writers, and an answer took 121 ms. Nothing was lost or stored twice.

Asking one replica for the tails in place of three (2d2fb1d) should have spared the busiest cores. Over eight kills the worst
answer was 59 ms against 50, so we took it out.

## Clocks that differ

A run on separate machines left 17,120 records with no verdict. Its writers' clocks had been moved some 60 ms ahead, and a standby,
which hears no rows, keeps its own. The frontier was then past every record's arrival at once, so the standby kept nothing, and
what a frozen writer had not delivered got no verdict anywhere. All were late in any case. We have no trace of those records, but a test
with such clocks loses verdicts in the same way. A standby now adds any lead that it sees in the frontier to its margin.

## A writer that has only just started

The audit found frames that a live gateway had heard, and that were neither stored nor in the late log. "The frontier has passed
it" assumed that the writer heard everything. One that has just restarted does not, yet it could take over in a 10 ms hiccup and
seal on. So now it is patient until the frontier is past its start, and its stream says from when it hears.

That still leaves a standby that was cut off while the writer restarted. It alone has those records, and has no stream to log
them in. Answering `unknown` would leave no trace in the late log, and keeping them until some later takeover might be for ever.
So it takes over at once, which costs the other nothing but its place.

The audit then lost 79,600 records in that very case. The standby did take over, but fell silent for 10 ms over its backlog, and the
other took the group back. Having had a stream since, it no longer saw the gap. Now all that it held when it took over for a gap is
kept until it has verdicts, through any number of takeovers.

That was not enough. The records were kept, but in 90 s none of 306,800 was logged: the other took the group back within 30 ms, every
time. We had made only the witness wait its turn. We suspected the other of having no patience, since the two logged their streams
as little as 0.3 ms apart. But in the stretch that we read it had waited 22 ms or more since losing its own: the witness, busy
with what it kept, was up to 22 ms late to notice that it had the group. Now any gateway that loses a group twice running leaves the
other a turn, whatever its own reason to take over. Patience after the first loss would have slowed every ordinary second takeover.

Another run lost 53,460 records because the witness dated its own hearing from when it first reached the group, which was after the
cut. Taking one more sensor on hid a gap in the same way. It now goes by the arrival of the oldest record that it keeps. What its own
stream declares is still the later time, since that must hold for every sensor.

With both mended, the audit's densest mix of cuts and restarts failed 1 run in 12, where it had failed 4 in 8. That run left 28,120
records out of the late log, and we have not found why. One untested guess: a gap is judged by the records that are kept, so any that
still wait in a socket when the frontier passes them go unnoticed. The promises state the fault.

## A writer that lacks a sensor

A restarted gateway may write a group before it has admitted every device. Making it wait for them all was the cheapest rule, but
a dead device would then have to be given up on, and the loss comes back when it returns. The config already lists the writer's
claims, so the standby compares them with its own sensors, once for each term. It keeps the records of any that are missing, and takes
over if there are some. One that was frozen may see only a config in which the claim is already made, so a stream's `hears_from`
now rises with its claims. Two gateways that each lack a sensor would take over without end, so they take turns.

**What is still open.** A writer that has claimed a sensor and then misses its records, or gets them much later, looks to the standby
like one that stored them. With the copies 20 ms apart and the writer killed in between, a late record got no verdict in 10 tries of 10.
A longer margin only moves that limit, and lengthens every takeover. Asking about each key would double a standby's traffic. We think
the cure is a digest of keys with each frontier, which changes the wire, and have not built it. The promises state the limit.
