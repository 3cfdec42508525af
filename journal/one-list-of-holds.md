# One list of holds

**The problem.** Thirteen conditions in `Sealer::furthest_seal` limited a seal, over flags in four classes. `status` had a second, shorter list, which knew of waiting lines and of sensors past their lateness. For every other hold it said "has a backlog, or its clock is slow", or blamed a sensor whose records were only unread, or said that nothing held the frontier. Nothing asserted that a seal passed no waiting record, and the hot path is about to be rewritten.

## The design

`SealHolds` has a slot for each of 23 reasons, with an instant, a deadline and perhaps a sensor. There are three lists:

| List | Of | Taken by |
|---|---|---|
| `Context::holds` | Every stream's seal | The unconfirmed clock, an earlier run's spool, a handover |
| `GroupState::holds` | One stream's seal | Moves, the guard, a backfilling script; and in each turn leftovers, registrations, rivals, lines and input |
| `Context::unread` | `Context::drained`, in times of arrival | Each source, a caller that was pushed back, records in doubt |

A hold on input is not a hold on the seal, since a rising sensor's report lets the seal pass it. So `Sealer::hold_for_input` turns the least of them into one: `max(reported, drained - lateness)`. That is the one place that a lateness for each sensor must change. It is blamed on the input if that is the larger part of the lag, and otherwise on the slowest sensor.

**Options.**

- *A hold that is released by its destructor,* in each line and parcel. A line's instant changes with each record that it gains or loses, so that would put a heap on the path of every reordered record. Holds that follow a queue are instead taken afresh in each turn, as the conditions were.
- *A new field in `LaggardReport`* for a hold with no sensor. A directory of 0.8.0 would drop it. The report names `no_sensor` instead, which the `status` of 0.8.0 skips.
- *A reason from the router,* through `Source::Progress`. That would change a public type for one caller. A source that is behind with no backlog is keeping records, which says as much. The router's `unseen_from` is now part of `waiting_from`.

**Each cut asserts** that no line is at or beneath a new seal, and that the seal is not past the backlog's first timed parcel or the unread input. It reads the queues and not the list, so it catches a hold that was not taken: `sim/planted` has two such bugs. It costs one pass over the lines. It does not look at later parcels, which may be many, and whose `drained` may rightly be lower after a source's has fallen.

**`status`** now also names the last sensor to report, when all are on time and the lag is over 25 ms. Some sensor always is, so that gives no warning and marks no group. A gateway reports no hold that is within 10 ms of its clock, nor one that is small beside the wait for its acks.

## What it costs

The simulator's fingerprints, which hash every message and its time, were the same before and after in all 1,440 runs: 360 seeds each of the default, `--only gateways`, `--only both` and `--many-writers`. One of them, `--only gateways --seed 1034`, fails P12 in the same way both before and after.

Instructions under callgrind, in thousands, with callees, on two fixed runs of the simulator:

| | `--many-writers --seed 11`, before | After | `--only gateways --seed 5`, before | After |
|---|---|---|---|---|
| `Core::on_turn`, which has the rest | 155,601 | 155,103 | 6,812 | 6,790 |
| `Sealer::cut_if_due` | 43,225 | 42,006 | 2,880 | 2,830 |
| `Core::poll_sources` | 28,155 | 28,643 | 962 | 982 |
| `Core::take` | 4,174 | 4,202 | 85 | 85 |

The first version made a turn 0.7% dearer. Working out the lateness once in `Sealer::pace`, and searching the list of unread input once in a poll, paid for that. The path of a usual record is unchanged.

**`src/gateway` grew by 168 lines,** where the review had hoped for 500 fewer. Each of the 13 conditions was a line or two, and each is still needed. The list, the names of the reasons, their texts and the assertions are new. The review's saving lay in claims that shrink.

## What was not done

**Records in doubt are not a fifth reason of `Waiting`.** They are judged together, in order of arrival over all groups, and are never spooled or put back in the backlog, as lines are. Each of those would need an exception. `Context::early`, `Core::doubted_` and `any_doubted` are now one vector.

**Claims do not shrink.** A node of 0.8.0 would ignore a release, so while one may be in a roster, a script must still replace its stream and `gateway` reopen its library. The change would add a third way and delete neither. It is also more than a field: `group/intake.cpp` checks a batch against the larger of two configs' claims because claims only grow, a release must wait for the sensor's last batch, and a silence must begin at it. No model has claims yet. Do it in the release that drops 0.8.0.
