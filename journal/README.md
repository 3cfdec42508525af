# The journal

One entry for each key decision: the problem, the options with their numbers, the wrong guesses and the choice. An entry
tells what was true when it was measured. [The manual](../docs/architecture.md) describes the product as it is now, and
[performance](../docs/performance.md) has the current figures.

*Tidewater* is the reference load: 40,000 sensors at 1,000 records a second, on 100 groups of three nodes. *The floor*,
in a measurement, is a program that moves the same bytes with no logic.

To start, read [how rows travel](how-rows-travel.md), [getting past a straggler](passing-a-straggler.md),
[two lanes and a spool](two-lanes-and-a-spool.md) and [collectors](collectors.md).

## Replication

| Entry | Question | Answer |
|---|---|---|
| [How rows travel](how-rows-travel.md) | Who finds out that an instant is final? | Whoever waits. The gateway and the reader combine the replicas' rows themselves. |
| [Batches on demand](batches-on-demand.md) | When is a batch cut? | When a reader waits for it, and otherwise every few milliseconds. |
| [Getting past a straggler](passing-a-straggler.md) | How does a group go on when a replica pauses? | A view evicts it, named by its peers or by whoever waits. A majority frontier is a setting. |
| [The quickest two](the-quickest-two.md) | Should a picture wait for every member? | No longer by default. Calmer evictions gain nothing. |
| [Side streams](side-streams.md) | How does a revision become final, if an idle stream sends nothing? | A replica tells the writer that someone waits, and it seals once. |
| [A removed group rests](a-removed-group-rests.md) | How does a picture do without a group that still has records? | The reader keeps its part, until another group shows a move into it. |
| [The directory](directory.md) | Who gives out ids and mends groups? | One more group, whose single writer logs outcomes and steers the rest. |
| [A directory for a continent](a-directory-for-a-continent.md) | What stopped a cluster of a thousand nodes? | Replacements that were planned singly, a limit on clients, and whole heads in the log. |
| [Many sensors](many-sensors.md) | What grows with the number of sensors? | Copies of the catalogue, and batches that no single one supersedes. |
| [Clients that hold a part](clients-that-hold-a-part.md) | How does a client start among 3 million sensors? | From a snapshot of only those that it selects. |
| [Matching a filter](matching-a-filter.md) | How does a read by glob know that its catalogue is new enough? | The groups say so, and the directory stays off the path. |
| [The names of the instant](names-of-the-instant.md) | When does a new name take effect? | After the bound of a config in which the sensor's group has heard of it. |
| [Stray names](stray-names.md) | How do names written by mistake stop slowing pictures? | Once retired and past retention they are left out, at the nodes. |
| [Placing sensors](placement.md) | Which group gets a sensor? | A gateway fills one group before the next, so streams stay few. |
| [A crash is no lost disk](a-crash-is-no-lost-disk.md) | When may a crashed replica be trusted? | When its disk has all that it noted in memory that outlives the process. |
| [A straggler by proxy](a-straggler-by-proxy.md) | Can a straggler be passed with no round trip? | Yes, by one asker that holds two proxies, if two replicas also send the data. |
| [What a forced recovery gives up](what-a-forced-recovery-gives-up.md) | How does a forced recovery change no answer? | Its config lists the span that it cannot vouch for, and the group refuses that for ever. |
| [Dropping the programs before 0.8.0](programs-before-0.8.0.md) | How is an older program told from 0.8.0? | By a field that only 0.8.0 sends. One feature level replaces the flags. |

## Gateways

| Entry | Question | Answer |
|---|---|---|
| [A pause is no death](a-pause-is-no-death.md) | Why did groups change terms with no fault? | A standby's 10 ms were within a busy host's stalls. Replicas now learn those, and the quicker gateway writes. |
| [Dialling ahead](dialling-ahead.md) | Why were chains of causes slow on 300 machines? | Most questions were first contacts. |
| [Tracking a clock](tracking-a-clock.md) | How is a wrong clock told from a slow path? | By a lower envelope of arrivals, and the rhythm of the sensor's own times. |
| [Tracking clocks at full load](tracking-at-full-load.md) | Why did drifting clocks cost five cores? | Not for the estimator: records that differ fell off every quick path. |
| [Two lanes and a spool](two-lanes-and-a-spool.md) | What keeps late records, duplicates and backlogs from holding every picture? | A door that turns them away, a lane of their own, and evidence in place of timeouts. It replaces much of the next two. |
| [Writers with a spool](writers-with-a-spool.md) | How do `write`, Python and `serve` outlast an outage, and take line protocol? | As gateways with a slot, which answer once the spool is synced. |
| [A feed of changes](a-feed-of-changes.md) | How does a program get every record once, late ones too? | By a cursor of one instant and key, which the consumer stores. |
| [Reading a lost span as a gap](lost-as-a-gap.md) | How is a span read that crosses a restore? | The reader names the lost spans in each question, and nodes pass over them. |
| [Judging an arrival once](judging-an-arrival-once.md) | When did a frame come, and what if two frames have one time? | Its uptime is stored with it, and every guess is deleted. The second frame takes a key from its contents. |
| [One true verdict](one-verdict.md) | Why did a few records get two verdicts, a wrong one or none? | Some twenty rare faults, mostly where two faults met. `future` is now decided on arrival, and a standby hands untimed records to the writer. |
| [Waiting for a cause](waiting-for-a-cause.md) | How long does an effect wait, and whom does it ask? | In the first gateway: until its cause is delivered or a timeout ends. It asks the cause's writer. |
| [Standby gateways](standby-gateways.md) | How does a second gateway take over without loss or repeats? | The pair is symmetric, and either opens a new stream when the other falls silent. The first gateway could still drop a record. |
| [An old catalogue](an-old-catalogue.md) | Where is a retry sought, if the writer has not heard of a move? | In the groups that the note of the move lists. |
| [The cost of a record](cost-of-a-record.md) | How does one thread take 2 million records a second? | One cache line for each sensor, which also takes stragglers, and one run for a frame of them. |
| [A busy gateway](a-busy-gateway.md) | What if one thread is not enough? | Others take over its sockets, and the core stays as it is. |
| [The gateway's share of a record](the-gateways-share.md) | What does a record cost a gateway? | One path for all traffic, fewer batches and fewer wake-ups took off about a third. |
| [One spool](one-spool.md) | Can records and frames with no sensor share a spool? | They share one mechanism on the simulated disk, and keep their two folders. |
| [A smaller gateway](a-smaller-gateway.md) | Can it be as small as in 0.8.0? | Not without promising less. It has next to no dead or repeated code. |
| [The outbox](the-outbox.md) | How is catching up made cheap? | Batches are cut through an outage, and are spooled as they are. |
| [Quick causes](quick-causes.md) | How few messages can a link take? | Two, if the cause's replicas report to the effect's gateway. |
| [Classes](classes.md) | How does a slow source stop delaying the others? | Each class has its own lateness and groups, on the same nodes. |
| [No collapse](no-collapse.md) | Why did one hiccup leave a full machine behind for good? | Overdue rewriting took half of it at the live priority. Old pictures, a standby's look-ups and chains each cost more the further they were behind. |
| [Catching up](catching-up.md) | Why did a busy cluster stay behind? | Eight loops made being behind dearer, such as starved learners and tiny batches. |
| [Runs in the gateway](runs-in-the-gateway.md) | Does finding streaks as records come make a gateway cheap? | It gains 2 to 10%. |
| [One copy, and verdicts in runs](one-copy-and-runs-of-verdicts.md) | What is left to take off a gateway's records and turns? | About 6%. The rest is misses of the cache, and wake-ups for acks. |
| [A place for each record](a-place-for-each-record.md) | Does writing a record straight to its run halve a gateway? | No, it is slower. Cheaper simulated sensors and verdicts take off 15%. |
| [Rough paths](rough-paths.md) | Can reordered records, and those with automatic keys, be the usual case? | They keep their sensor's window, which takes about 9% and a quarter off their gateway. |
| [Many gateways](many-gateways.md) | How do hundreds of gateways share a group? | They seal ahead, and share short acks. |
| [A link of finite width](a-link-of-finite-width.md) | Why did one blip stall a narrow link for good? | Repeats kept it full. Now only a reported gap is sent again, and the window follows the acks. |
| [One list of holds](one-list-of-holds.md) | What keeps a seal back? | The least of a list of holds, each with a reason, which `status` prints. |
| [Untidy traffic](untidy-traffic.md) | What do crowds of readers, deep reordering and repeats cost? | Mostly wake-ups. A crowd asks one replica, a long lateness gets fewer batches, and waiting records lie in a ring. |
| [Acks that gather](acks-that-gather.md) | Which of a gateway's wake-ups can go, and why did `wide-area`'s p99 seem to rise? | Those for acks, which are now read at the next timer. That p99 is a lost cause's wait, and moves as much with the seed. |
| [A calm turn](a-calm-turn.md) | What do a replica's policies, a pair and a crowd cost? | The policies cost little. A pair's cost was its look-ups, which now go by streak. A crowd's batches share one grid. |
| [Waiting only for what can come](waiting-only-for-what-can-come.md) | Why did one dead PMU delay every picture? | All had one lateness. Now each has its own, a gap in a TCP stream is final, and a device may be away. |
| [Who held the frontier](who-held-the-frontier.md) | How can `status` explain a stall that is over? | Batches name their hold, and replicas sample the lag and its holder. |
| [Where a turn waits](where-a-turn-waits.md) | Is it data or code, and how far is each stage from its budget? | Mostly code, and fetching that ahead costs what it saves. Only fewer batches gain over 2%. |
| [Fewer turns](fewer-turns.md) | What does the batch between pictures cost? | 5 to 9% of the CPU. It is dropped only once acks queue, since it shortens the awaited batch. |
| [Shares of the spool and buffer](shares-of-the-spool.md) | How does a stuck group spare the others? | Each group has a reserve, and may take four fifths of the common room that is left. |
| [A time needs an independent clock](a-time-needs-an-independent-clock.md) | When is a record's time good? | When a clock that did not make it bears it out. Otherwise the record waits, or is marked. |

## Devices and files

| Entry | Question | Answer |
|---|---|---|
| [Taking device streams](taking-device-streams.md) | What is a C37.118 frame's key? | Its report number since 1970, so that every gateway gives it the same one. |
| [Keeping every frame](keeping-every-frame.md) | Where does a record wait that cannot be offered yet? | In one queue for each PMU, and on disk if that lasts. |
| [A thousand connections](a-thousand-connections.md) | What does a frame cost, and what avoids that? | Its read and acknowledgement. Reading fast devices seldom helps only at high rates, and the goal was missed. |
| [Whose sensor, and whose spool](whose-sensor.md) | How is a device that moved told from its twin, and an old spool found? | By address or gateway, and then by values. Each run leaves a note. |
| [Publishing](publishing.md) | How does a client with no memory get every frame once? | It has a subscription of its own, and the store is its buffer. |
| [Reading field files](reading-field-files.md) | What does an import do with a doubtful file? | It refuses and names the flag. Keys come from the contents, so a rerun is safe. |
| [Meaning in files](meaning-in-files.md) | Why were odd files misread, and exports false? | Parsers ignored what they did not want. Every field is now used, refused or named. |
| [Hearing Sampled Values and GOOSE](hearing-a-substation.md) | How are Sampled Values and GOOSE recorded? | Through the same gateway as phasor units, as counts with a scale. |

## Storage

| Entry | Question | Answer |
|---|---|---|
| [Storing and reading the late log](late-log.md) | How are keys and late records found without a scan? | By outlines made on demand, and in blocks ordered by base time. |
| [Syncing a batch](syncing-a-batch.md) | How is the log written? | Buffered, over filled segments, and on the network thread while the disk is quick. |
| [Torn tails and damage](log-recovery.md) | Was a hole in the log ever promised to anyone? | Each entry counts those synced before it, so any later entry is a witness. |
| [How history is laid out](history-layout.md) | By time or by sensor? | Recent history stays a log. The rest becomes blocks of time slices by bands of sensors. |
| [One sensor for an hour](one-sensor-for-an-hour.md) | How is one sensor read from thousands of blocks? | The index says where its bytes lie, and the reads are announced together and shared among threads. |
| [The past beside the present](past-beside-present.md) | Why did a past picture take 100 ms during ingest? | It waited for cores. Now it needs no worker, and its reader has priority. |
| [Compression](compression.md) | Where, and with what? | In the background, with the better of bit-packing and zstd for each run. |
| [Streaks](streaks.md) | What form of batch is quick for all traffic? | Each sensor's records together, with keys and times as lines. |
| [Rewriting the log into blocks](rewriting-into-blocks.md) | Why did rewriting double a node's CPU? | It decoded, sorted and hashed everything again. Blocks are now made from streaks. |
| [The second format of block](the-second-block-format.md) | Would a new format make rewriting three times cheaper? | No: packing is under a fifth of it. One with a page for each channel serves scans. |
| [Cheap blocks](cheap-blocks.md) | Should each replica rewrite, or only one? | Each, a sensor at a time, with no hashing on the live path. One rewriter would save about 15% of it. |
| [Rewriting from memory](rewriting-from-memory.md) | Can rewriting meet its budget, or should a replica fetch its peers' block? | It costs about 0.7 of what it did, which misses the budget. Fetching was built, and saved under 2% of the fleet's CPU. |
| [Scans send stored runs](scans-send-stored-runs.md) | Can a scan keep up with a column store? | With DuckDB, yes, if readers decode. Reads of a few milliseconds still lose. |
| [Short reads in one round trip](short-reads-in-one-round-trip.md) | How do reads compare with a modern ClickHouse? | Short ones win once their questions go together. Long scans are level at best. |
| [Merging a scan's runs](merging-a-scans-runs.md) | Can a scan by time be as quick as ClickHouse's in no order? | No. A merge saves a third, and the kernel's copies and the gather remain. |
| [Features that were set aside](features-set-aside.md) | What of the refused 0.11.0 is kept? | Its fixes and its speed, and none of its new commands. |
| [A year of files](a-year-of-files.md) | What grows with the history? | No longer memory, the start, the work for a block or the tier's audit. The count of files does. |
| [Repair by merging](repair-by-merging.md) | How does a replica get what it lacks? | Every copy is a merge, and nobody erases the last copy of a span. |
| [History in object storage](history-in-object-storage.md) | When may a node delete a file that is in the tier? | When another host has read those very bytes back, and so has it. |
| [The nodes' share](the-nodes-share.md) | Where does a replica's CPU go? | Into rewriting, which now packs channels side by side, and into turns that start cold. |
| [Lending the priority](lending-the-priority.md) | Why did rewriting stall pictures on a machine with room? | It borrowed the live priority for every block. It now borrows only once it is behind. |
| [Storing waveforms](storing-waveforms.md) | How do sampled values come to 15 bits? | Counts get a linear prediction, and longer runs. |
| [Dealing runs into a page](dealing-runs-into-a-page.md) | What does a range from blocks cost? | A quarter less than it did, and still far more than the goal. |
| [Rollups](rollups.md) | What is left of records that have expired? | Each step's totals, made from blocks as they expire. |
| [Branches of a tier](branches-of-a-tier.md) | How is a clone told from a restart? | It is not. Each begins a branch, and deletion waits for an operator. |

## Reading

| Entry | Question | Answer |
|---|---|---|
| [Serving HTTP](serving-http.md) | What does a connection cost, and when may the console be believed? | A socket, and a thread only while it is answered. Only while its last answer is young. |
| [Building a live picture](building-a-picture.md) | Is a picture kept ready or built on request? | One checkpoint trails the frontier, and most batches are only skimmed. |
| [Assembling answers](assembling-answers.md) | How do 100 parts become one picture in time? | Each part is copied, as it arrives, to where it went in the last picture. |
| [A thousand pictures a second](many-pictures.md) | How does a busy reader send fewer messages? | It allows some slack, so that one batch serves several instants, and subscribes to the rows. |
| [Collectors](collectors.md) | How does a reader avoid hearing 300 machines? | Twin collectors gather each share once. One copy of each part was enough. |
| [Racing the twins](racing-the-twins.md) | Should both of a share's collectors send it? | No. The twin is asked sooner where its copies have been needed. |
| [Where the time goes](where-the-time-goes.md) | What holds a picture on 300 machines? | It was new terms, and then chains of causes. Now it is the link into the reader. |
| [A slow link to the reader](a-slow-link-to-the-reader.md) | Why did a reader fall behind on a link that the floor fitted? | It fetched late shares again. Now one read tries the other way first, and parts are compressed. |
| [The sequence of events](sequence-of-events.md) | Who works out an event? | The reader, from a range that the nodes thin by their indexes, and by bounds for what has none yet. |
| [Finding gaps](finding-gaps.md) | How does an answer say cheaply what it lacks? | Indexes keep each sensor's longest step, and nodes answer with stretches. |
| [Bad data and angles](bad-data-and-angles.md) | How does an index average angles, knowing no units? | It sums the unit vectors of whatever could be radians. |
| [Overload](overload.md) | Why did a system that fell behind stay behind? | It made more work for itself. Now late reads wait in the reader, and the oldest are shed. |
| [Deriving channels](deriving-channels.md) | How do reads compute RMS values and phasors? | With one small language that all of them share. |
| [Watching triggers](watching-triggers.md) | Who checks a trigger's rule? | The cluster itself, with no admin's credential. |
| [Holding the retention for triggers](holding-the-retention-for-triggers.md) | What keeps a span until its trigger has checked it? | Its progress, in the directory and in each group's settings. |
| [Alarms](alarms.md) | Who tells the control room? | Each of the three watchers posts to Alertmanager, before it logs its progress. |
| [Tables that scale](tables-that-scale.md) | Why did a small range take gigabytes in pandas? | Each channel's name was a column. Long tables and aliases are linear. |
| [SQL in DuckDB](sql-in-duckdb.md) | How does SQL reach the store? | By an extension on DuckDB's stable interface. |
| [Dashboards through Prometheus](dashboards-through-prometheus.md) | How does Grafana reach the store? | By Prometheus's remote read, thinned only for a plain selector. |
| [Credentials for some sensors](credentials-for-some-sensors.md) | Where is a guest kept to its sensors? | In `serve`. Nodes refuse its credential. |
| [Pictures of slow sensors](pictures-of-slow-sensors.md) | What does a picture of a million sensors cost? | What has changed since the reader's last. |
| [A rush of analysts](a-rush-of-analysts.md) | How are 200 scans served? | A few at a time. |
| [A class is its sensors](a-class-is-its-sensors.md) | Which records does a read of a class have? | Those of the sensors that are in it at its instant, wherever they lie. |

## Operations

| Entry | Question | Answer |
|---|---|---|
| [A full disk](full-disk.md) | How does a cluster get out of one? | The directory needs no reserve, a ballast file is given up, and retention follows the middle clock. |
| [Backups](backups.md) | Records or files? | Each group is copied as a learner copies it, and the instant is picked last. |
| [A finished archive](resting-archives.md) | What do a thousand of them cost? | Almost nothing, once their replicas get no turns until there is news. |
| [Scans give way](scans-give-way.md) | Why did sixteen ranges slow live pictures? | Their pages were sent at real-time priority. Scans now rest when cores are short. Most of the rest was `watch`'s own thread. |
| [A hundred scripts](a-hundred-scripts.md) | Why do idle writers not fit beside a busy reader? | Each open stream must seal each picture. That was not changed. |
| [Sites, draining and shrinking](sites-and-draining.md) | How does a cluster span sites, and shrink? | Placement knows sites and drained nodes, and the directory works towards the best spread. |

## The machine and the network

| Entry | Question | Answer |
|---|---|---|
| [Waiting and sending](waiting-and-sending.md) | Asio, epoll or io_uring? | epoll. The cost is in TCP and the wake-up, which io_uring does not save. |
| [Scheduling](scheduling.md) | How do 300 nodes share 32 cores? | With real-time priority, a pair of cores each, and static linking, which is now a separate build. |
| [Rare stalls](rare-stalls.md) | What took 50 ms, once a minute? | The heap's lock, a replica catching up, and freeing a map. Others remain. |
| [A crowded machine](a-crowded-machine.md) | Why did 300 nodes take four cores more than before? | Their code was at random addresses. Fewer wake-ups then freed more, but lag follows the awaited turn. |
| [The highest rate](highest-rate.md) | What does a record cost three replicas? | A sixth less, with whole rounds in a batch and no copy on receipt. Half of the rest is the kernel. |
| [The record's path](the-record-path.md) | Why does a real fleet cost ten times the floor? | Every stage looks each record up again, and each batch takes many calls. The roofline, and the design that follows. |
| [Losing a connection](losing-a-connection.md) | How is a vanished peer told from a paused one? | By asking TCP, and dialling beside the old connection. |
| [Calls and wake-ups](calls-and-wake-ups.md) | What does a batch, a message or a picture cost? | Mostly cold memory. A crowd of readers asks one replica each. |

## Evidence

| Entry | Question | Answer |
|---|---|---|
| [Model checking](model-checking.md) | Are the protocol's rules safe? | They had two holes that each needed three terms, and one more in the rule for a former roster. All are closed. |
| [The simulation](simulation.md) | Does the code survive faults that overlap? | A checker on the wire judges each seed. The entry lists what it found. |
| [Strict checks](strict-checks.md) | Why did the tests pass while ordinary traffic failed? | They excused it. With only the promises' own excuses, one seed in ten failed. |
| [Whose silence is it?](whose-silence.md) | Why did one seed in 2,000 stall, or make a record late? | Replicas could not tell a deaf or dead writer from a slow link or their own isolation, and successors trusted the floors of the wrong groups. |
| [Checking every answer](checking-every-answer.md) | How does a benchmark check 40 million records a second? | Records follow from the seed, so only runs of verdicts are kept. |
| [Auditing from outside](independent-audit.md) | Do the real commands keep the documented promises? | One history is built from all that clients saw, and every answer is held to it. |
| [The baseline](baseline.md) | How much faster is this than the first working version? | About 19 cores in place of 26, and that slack takes the p99 from tens of milliseconds to 4. |
| [Real machines](real-machines.md) | Do the figures hold across a network? | Safety does, on 300 machines too. The p99 is 17 to 20 ms on 30, about twice the floor's, before collectors. |
| [Long runs](long-runs.md) | Does one cluster of 300 nodes last through an hour of faults? | Not shown. Nothing was lost, but the first gateway, returning with a large backlog, stalled reads for good. With [two lanes](two-lanes-and-a-spool.md) it lasted 39 minutes, until the benchmark's own gateways crashed. A third attempt refused no read for four minutes, but a stall of one host can still cost minutes of them. |
| [Measuring two peers](peers.md) | How do others do on the same job? | Derecho is as quick until a replica pauses. ClickHouse has a hundred times the lag. |
| [Durations and the build](durations-and-the-build.md) | Which delays follow from others, and why is a cold build slow? | About a third do. The cost is in templates, so a precompiled header gained little. |
| [Quick CI](quick-ci.md) | How did the whole of CI become quick? | Stages side by side, and idle priority for what only computes. The entry says what each change gained. |
| [The family](family.md) | What do we take from earlier systems? | History as a log, a table of rows and closed timestamps, among others. |
| [Tests that fail by chance](tests-that-fail-by-chance.md) | Why did most whole runs of CI fail? | Rare races in the tests and the audit's checker, and not a busy machine. |
| [The last milliseconds](the-last-milliseconds.md) | Where does the time go on 300 machines? | To starved gateways, and to groups with two starved replicas. |
| [The hour of faults](the-hour-of-faults.md) | What did the hour on 300 nodes take? | Every try, and what each one found. |
| [A crowd's wake-ups](a-crowds-wake-ups.md) | What do many readers cost? | Mostly wake-ups. It also has the stages of the sizes that are still missed. |
| [Keeping a range's pages encoded](keeping-pages-encoded.md) | Where does a range's time go? | Into memory, so neither side has a decoded page any more. |
| [Figures of earlier releases](figures-of-earlier-releases.md) | What did earlier releases measure? | Their tables, with the scenarios that were not run again. |
| [The last check of 0.7.0](the-last-check-of-0.7.0.md) | Did the release pass the audit? | In seven runs of eleven. |
| [The last check of 0.11.0](the-last-check-of-0.11.0.md) | Did it keep its promises? | Every answer was right. A timed audit failed on a full machine. |
| [The last check of 0.8.0](the-last-check-of-0.8.0.md) | Did it pass, and what did its fixes cost? | The audit passed, and the fleet's load costs no more. |
| [Three voters within seconds](three-voters-within-seconds.md) | How does a newcomer vote before it has the history? | It takes the base alone, and its files are simply missing until they come. |

## Bugs

[Each bug has an entry of its own](bugs/README.md).
