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
| [Side streams](side-streams.md) | How does a revision become final, if an idle stream sends nothing? | A replica tells the writer that someone waits, and it seals once. |
| [The directory](directory.md) | Who gives out ids and mends groups? | One more group, whose single writer logs outcomes and steers the rest. |
| [Many sensors](many-sensors.md) | What grows with the number of sensors? | Copies of the catalogue, and batches that no single one supersedes. |
| [Matching a filter](matching-a-filter.md) | How does a read by glob know that its catalogue is new enough? | The groups say so, and the directory stays off the path. |
| [The names of the instant](names-of-the-instant.md) | When does a new name take effect? | After the bound of a config in which the sensor's group has heard of it. |
| [Stray names](stray-names.md) | How do names written by mistake stop slowing pictures? | Once retired and past retention they are left out, at the nodes. |
| [Placing sensors](placement.md) | Which group gets a sensor? | A gateway fills one group before the next, so streams stay few. |

## Gateways

| Entry | Question | Answer |
|---|---|---|
| [Tracking a clock](tracking-a-clock.md) | How is a wrong clock told from a slow path? | By a lower envelope of arrivals, and the rhythm of the sensor's own times. |
| [Tracking clocks at full load](tracking-at-full-load.md) | Why did drifting clocks cost five cores? | Not for the estimator: records that differ fell off every quick path. |
| [Two lanes and a spool](two-lanes-and-a-spool.md) | What keeps late records, duplicates and backlogs from holding every picture? | A door that turns them away, a lane of their own, and evidence in place of timeouts. It replaces much of the next two. |
| [One true verdict](one-verdict.md) | Why did a few records get two verdicts, a wrong one or none? | Some twenty rare faults, mostly where two faults met. `future` is now decided on arrival, and a standby hands untimed records to the writer. |
| [Waiting for a cause](waiting-for-a-cause.md) | How long does an effect wait, and whom does it ask? | In the first gateway: until its cause is delivered or a timeout ends. It asks the cause's writer. |
| [Standby gateways](standby-gateways.md) | How does a second gateway take over without loss or repeats? | The pair is symmetric, and either opens a new stream when the other falls silent. The first gateway could still drop a record. |
| [An old catalogue](an-old-catalogue.md) | Where is a retry sought, if the writer has not heard of a move? | In the groups that the note of the move lists. |
| [The cost of a record](cost-of-a-record.md) | How does one thread take 2 million records a second? | One cache line for each sensor, which also takes stragglers, and one run for a frame of them. |
| [A busy gateway](a-busy-gateway.md) | What if one thread is not enough? | Others take over its sockets, and the core stays as it is. |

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

## Reading

| Entry | Question | Answer |
|---|---|---|
| [Serving HTTP](serving-http.md) | What does a connection cost, and when may the console be believed? | A socket, and a thread only while it is answered. Only while its last answer is young. |
| [Building a live picture](building-a-picture.md) | Is a picture kept ready or built on request? | One checkpoint trails the frontier, and most batches are only skimmed. |
| [Assembling answers](assembling-answers.md) | How do 100 parts become one picture in time? | Each part is copied, as it arrives, to where it went in the last picture. |
| [A thousand pictures a second](many-pictures.md) | How does a busy reader send fewer messages? | It allows some slack, so that one batch serves several instants, and subscribes to the rows. |
| [Collectors](collectors.md) | How does a reader avoid hearing 300 machines? | Twin collectors gather each share once. One copy of each part was enough. |
| [A slow link to the reader](a-slow-link-to-the-reader.md) | Why did a reader fall behind on a link that the floor fitted? | It fetched late shares again. Now one read tries the other way first, and parts are compressed. |
| [The sequence of events](sequence-of-events.md) | Who works out an event? | The reader, from a range that the nodes thin by their indexes, and by bounds for what has none yet. |
| [Finding gaps](finding-gaps.md) | How does an answer say cheaply what it lacks? | Indexes keep each sensor's longest step, and nodes answer with stretches. |
| [Bad data and angles](bad-data-and-angles.md) | How does an index average angles, knowing no units? | It sums the unit vectors of whatever could be radians. |
| [Overload](overload.md) | Why did a system that fell behind stay behind? | It made more work for itself. Now late reads wait in the reader, and the oldest are shed. |

## Operations

| Entry | Question | Answer |
|---|---|---|
| [A full disk](full-disk.md) | How does a cluster get out of one? | The directory needs no reserve, a ballast file is given up, and retention follows the middle clock. |
| [Backups](backups.md) | Records or files? | Each group is copied as a learner copies it, and the instant is picked last. |
| [A finished archive](resting-archives.md) | What do a thousand of them cost? | Almost nothing, once their replicas get no turns until there is news. |
| [Scans give way](scans-give-way.md) | Why did sixteen ranges slow live pictures? | Their pages were sent at real-time priority. Scans now rest when cores are short. Most of the rest was `watch`'s own thread. |
| [A hundred scripts](a-hundred-scripts.md) | Why do idle writers not fit beside a busy reader? | Each open stream must seal each picture. That was not changed. |

## The machine and the network

| Entry | Question | Answer |
|---|---|---|
| [Waiting and sending](waiting-and-sending.md) | Asio, epoll or io_uring? | epoll. The cost is in TCP and the wake-up, which io_uring does not save. |
| [Scheduling](scheduling.md) | How do 300 nodes share 32 cores? | With real-time priority, a pair of cores each, and static linking, which is now a separate build. |
| [Rare stalls](rare-stalls.md) | What took 50 ms, once a minute? | The heap's lock, a replica catching up, and freeing a map. Others remain. |
| [A crowded machine](a-crowded-machine.md) | Why did 300 nodes take four cores more than before? | Their code was at random addresses. Fewer wake-ups then freed more, but lag follows the awaited turn. |
| [The highest rate](highest-rate.md) | What does a record cost three replicas? | A sixth less, with whole rounds in a batch and no copy on receipt. Half of the rest is the kernel. |
| [Losing a connection](losing-a-connection.md) | How is a vanished peer told from a paused one? | By asking TCP, and dialling beside the old connection. |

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
| [The family](family.md) | What do we take from earlier systems? | History as a log, a table of rows and closed timestamps, among others. |

## Bugs

One entry for each: how it showed, its cause, the fix, the test, and what failed on the way.

- [`--amend` added rows that were there](amend-added-rows-that-were-there.md)
- [`--amend` missed a lifted record](amend-missed-a-lifted-record.md)
- [A backlog kept the sources unread, and a kill lost seconds](a-backlog-kept-the-sources-unread.md)
- [A backlog lost its longer grace](a-backlog-lost-its-longer-grace.md)
- [A backlog was saved with no seal, and filled tight disks for good](a-backlog-was-saved-with-no-seal.md)
- [A backlog with causal chains never drained](a-backlog-with-chains-never-drained.md)
- [A backup exited 0 with an old cut](backup-with-an-old-cut.md)
- [A backup had effects without their causes](a-backup-had-effects-without-causes.md)
- [A backup lacked a longer retention](a-backup-lacked-a-longer-retention.md)
- [A backup that exited 0 could not be restored](a-backup-skipped-blocks.md)
- [A backup took a replica's word for what its group has](backup-from-a-replica-that-lacks.md)
- [A backup took the files of another life for its own](backup-of-another-life.md)
- [A bundle's count could be any number](a-bundles-count-could-be-any-number.md)
- [A burst of late records held the seal](a-burst-of-late-records-held-the-seal.md)
- [A busy gateway gave up its priority, and starved](a-busy-gateway-starves.md)
- [A busy writer got no acks while it could not hear one member](a-busy-writer-never-heard-a-member.md)
- [A capture amended a twin](a-capture-amended-a-twin.md)
- [A capture missed a change before its first frame](a-capture-missed-a-change.md)
- [A capture missed a renamed sensor](a-capture-missed-a-renamed-sensor.md)
- [A cause expired as it was saved, and each such cause stalled everything](a-cause-expired-in-a-backlog.md)
- [A cause was queued behind its own effect](a-cause-behind-its-effect.md)
- [A cause was saved after its effect had been rejected](a-cause-saved-after-its-effect-was-rejected.md)
- [A change of scale went unseen](a-change-of-scale-went-unseen.md)
- [A changed file was stored twice](a-changed-file-was-stored-twice.md)
- [A clean restart stranded a group that had a dead node](clean-restart-strands-a-group.md)
- [A collector's credential could delete a group](a-collectors-word.md)
- [A confirmed hold raced with expiry](hold-raced-with-expiry.md)
- [A copy of a backup shared its lock](a-copy-of-a-backup-shared-its-lock.md)
- [A copy took an index for whole](a-copy-took-an-index-for-whole.md)
- [A crowd of pictures took 4 GB](a-crowd-of-pictures-took-4-gb.md)
- [A cut answer in HTTP/1.0](a-cut-answer-in-http-1-0.md)
- [A damaged label lost the rest of its file, uncounted](a-damaged-label-lost-its-file.md)
- [A dead script was taken for a live rival](a-dead-script-seemed-to-write.md)
- [A dead script's successor sealed past its own records](a-dead-scripts-successor-sealed-past-its-records.md)
- [A deaf gateway stopped sooner with a spool than without](a-deaf-gateway-with-a-spool-stopped.md)
- [A device changed its scale as the gateway connected](a-change-as-the-gateway-connected.md)
- [A device that only the standby heard](a-device-that-only-the-standby-heard.md)
- [A directory that had lost changes undid a hold, or never found a group again](a-lost-change-was-overwritten.md)
- [A failed backup kept its disk full](failed-backup-keeps-its-disk-full.md)
- [A false gap after a move](a-false-gap-after-a-move.md)
- [A false time near the limit still took the true frame's key](a-near-false-time-took-a-true-key.md)
- [A far directory was never reached, and a silent one never asked again](a-far-directory-was-never-reached.md)
- [A file and a backlog filled the same gap](a-file-and-a-backlog-filled-one-gap.md)
- [A file was added past a silent old node](a-file-was-added-past-a-silent-old-node.md)
- [A file's row stayed beside a moved or corrected sensor's record](a-row-stayed-beside-a-corrected-record.md)
- [A former self pushed its successor out](a-former-self-pushed-its-successor-out.md)
- [A frame from the future was saved after it had waited](a-future-frame-that-waited.md)
- [A frame from the future was shown as a late record](a-future-frame-shown-as-late.md)
- [A frame under a hold was `unknown`, and was lost](a-held-frame-was-unknown.md)
- [A frame with a false time took the key of the true one](a-false-time-took-a-true-key.md)
- [A fresh cause was taken for expired](a-cause-taken-for-expired.md)
- [A frontier waited for a worker that never ran](a-frontier-waited-for-a-starved-worker.md)
- [A full disk was filled under a fetch (open)](a-full-disk-was-filled-under-a-fetch.md)
- [A full script told its own verdict on a key that another slot was logging](a-full-script-told-its-own-verdict.md)
- [A full spare was kept](a-full-spare-was-kept.md)
- [A `future` record was counted in a gap](a-future-record-was-counted-in-a-gap.md)
- [A gap held saved records (open)](a-gap-held-saved-records.md)
- [A gateway and its spool outlived their dataset](a-gateway-outlived-its-dataset.md)
- [A gateway that could not hear had on-time records rejected](a-deaf-gateway-was-cut-off.md)
- [A gateway that started in an outage forgot its device's host and scales](a-start-in-an-outage-forgot-the-device.md)
- [A gateway that was killed for 50 ms stayed out for as long as the directory](a-killed-gateway-needed-the-directory.md)
- [A gateway that was stopped in an outage needed the directory](a-stopped-gateway-needed-the-directory.md)
- [A gateway told its own verdict on a key that another slot had logged](a-second-slots-entry-was-not-known.md)
- [A gateway waited for a starved thread's lock](a-gateway-waited-for-a-starved-threads-lock.md)
- [A glob in brackets was a list](a-glob-in-brackets-was-a-list.md)
- [A group that had been wholly replaced was called lost](a-replaced-group-was-called-lost.md)
- [A group that restarted over slow links kept a slow time](slow-links-set-a-slow-ceiling.md)
- [A hold kept a full disk full](a-hold-kept-a-full-disk-full.md)
- [A key that was `future` was saved once its rejection had expired](a-future-key-was-saved-later.md)
- [A kill before the cluster was reached went unreported](a-kill-before-the-cluster-was-reached.md)
- [A killed script kept an archive's sensors for ever](a-killed-script-kept-an-archives-sensors.md)
- [A killed script's successor waited in a sensor's former group](a-successor-waited-in-a-sensors-former-group.md)
- [A late CFG-3 did not prevail](a-late-cfg3-did-not-prevail.md)
- [A later rename refused a past read](a-later-rename-refused-a-past-read.md)
- [A later sensor](a-later-sensor.md)
- [A leap second on any day](a-leap-second-on-any-day.md)
- [A list of numbers made a channel of integers](a-list-of-numbers-made-integers.md)
- [A longer retention exited 0, and the old one deleted](longer-retention-in-an-outage.md)
- [A member that copied a hold fetched nothing](a-copy-stopped-all-fetching.md)
- [A move out of a group that its gateway could not hear held the new group](a-move-from-a-group-out-of-reach.md)
- [A move overtook a backlog whose gap a file had filled](a-move-overtook-a-backlog.md)
- [A move that never happened](a-move-that-never-happened.md)
- [A move's note remembered records that a restore left out](a-moves-note-outlived-a-restore.md)
- [A name merged the sensors of a table](a-name-merged-a-tables-sensors.md)
- [A new sensor stalled every picture for six seconds](a-new-sensor-stalled-every-picture.md)
- [A newcomer kept a stale replica waiting (open)](a-newcomer-kept-a-stale-replica-waiting.md)
- [A newly ticked sensor was not drawn](console-new-channels.md)
- [A node took up another authority's credential](a-foreign-credential.md)
- [A notice left out a gap before the first record](a-notice-left-out-a-first-gap.md)
- [A pair had less grace than a lone gateway](each-of-a-pair-has-a-grace.md)
- [A pair kept the later of two late records with one key (open)](a-pair-kept-the-later-of-two-records.md)
- [A pair left a group to the clock, and on-time records were late](a-pair-left-a-group-to-the-clock.md)
- [A pair numbered one frame in two ways](two-kinds-of-key-for-one-frame.md)
- [A passing disk error stranded a group that had a dead node](passing-disk-error-strands-a-group.md)
- [A past window gave no notice of a new late record](console-late-notice.md)
- [A picture larger than a message](a-picture-larger-than-a-message.md)
- [A published bit was another word's](a-bit-in-another-word.md)
- [A Python writer could not take a further sensor on](a-writer-never-became-ready.md)
- [A range in Python went by the names at its start](a-range-went-by-the-names-at-its-start.md)
- [A record of a forgotten session was `unknown`, and lost](a-forgotten-session-was-unknown.md)
- [A record was stamped after a later one of its session, in a new group](a-new-groups-batch-seemed-an-archives.md)
- [A record with very many causes got no verdict](very-many-causes.md)
- [A recovered directory showed settings that its groups did not have](directory-behind-its-groups.md)
- [A relay's facts were lost or misapplied](a-relays-facts-were-lost.md)
- [A relay's lane ended, and a brief trip did not show](console-state-lanes.md)
- [A repair copied from itself, and forgot the damage](repair-copied-from-itself.md)
- [A repair gave up what no peer had (open for some files)](a-repair-gave-up-what-no-peer-had.md)
- [A repair slowed itself down](a-repair-slowed-itself-down.md)
- [A repair took the shorter history](a-repair-took-the-shorter-history.md)
- [A replica kept a late log with a hole](a-forgotten-side-stream.md)
- [A replica never copied a hold from a peer whose base trailed its own](a-hold-was-never-copied.md)
- [A replica that was away deleted a hold, and the loss spread](hold-lost-by-a-replica-that-was-away.md)
- [A restart beside a second slot split a sensor](a-restart-beside-a-second-slot-split-a-sensor.md)
- [A restart judged a `future` frame again](a-restart-judged-a-future-frame-again.md)
- [A restart made another gateway read its whole backlog into memory](a-restart-made-a-writer-read-its-backlog.md)
- [A restarted group with no client stands for ten times its outage](a-start-with-no-client.md)
- [A restore met the directory's own change](a-restore-met-the-directorys-own-change.md)
- [A restored cluster deleted history under its hold](a-restores-hold-was-too-short.md)
- [A restored cluster remembered records that it lacked](a-restore-remembered-what-it-left-out.md)
- [A restored cluster's lost directory was made again](lost-directory-made-again.md)
- [A restored rename had another instant](a-restored-rename-had-another-instant.md)
- [A retry overtook its first attempt](a-retry-overtook-its-first-attempt.md)
- [A reused name was two sensors' at one instant](a-reused-name-was-two-sensors.md)
- [A revision came from replicas that had forgotten its late records](a-revision-from-a-replica-that-had-forgotten.md)
- [A revision differed once restored](revision-differs-once-restored.md)
- [A revoked node went on getting live data](a-revoked-peer-that-listens.md)
- [A round trip lost spaces, and a channel of NaN](a-round-trip-lost-spaces-and-nan.md)
- [A running script wrote a name's former sensor](a-script-kept-a-name.md)
- [A script gave up a cause that it held itself](a-script-gave-up-a-cause-that-it-held.md)
- [A script refused the records of a sensor that was just added](a-sensor-that-was-just-added.md)
- [A script sealed past the records that its caller had kept (open)](a-script-sealed-what-its-caller-kept.md)
- [A script that let go of its sensors held an effect, and the frontier, for good](a-script-that-let-go-held-an-effect.md)
- [A script that was far from its nodes could never write](a-far-script-could-never-write.md)
- [A script that was full of late records held every picture](a-full-script-held-every-picture.md)
- [A script that was run again in an outage exited 6](a-dead-script-was-blamed-for-an-outage.md)
- [A script's late records held up other sensors' pictures](a-scripts-late-records-held-pictures.md)
- [A script's lines became late behind a registration](lines-behind-a-registration.md)
- [A script's on-time records were late after it followed a sensor away and back](a-sensor-was-followed-back-too-late.md)
- [A script's seal passed a record whose sensor it was taking on](a-new-sensors-record-was-late.md)
- [A seal overtook the frames that had waited for their sensors](a-seal-overtook-waiting-frames.md)
- [A second `close` said that all was saved](a-second-close-said-all-was-saved.md)
- [A second PMU took the first one's sensor away](a-second-pmu-renamed-the-first.md)
- [A sensor forgot its count after another kind of key](order-across-sessions.md)
- [A sensor that the directory lost passed its records to the next](lost-sensor-passes-on-its-records.md)
- [A short absence copied all the history](a-short-absence-copied-all-history.md)
- [A shorter retention deleted history without asking](a-shorter-retention-did-not-ask.md)
- [A shorter retention overlooked the late log](a-shorter-retention-overlooked-the-late-log.md)
- [A slow cause just before a gateway is cut off](a-slow-cause-before-a-cut.md)
- [A slow machine cut a backup early](a-slow-machine-cut-a-backup-early.md)
- [A slow restart made a whole backlog late](a-slow-restart-made-a-backlog-late.md)
- [A sorted log was stored an hour or a day off](a-sorted-log-was-an-hour-or-a-day-off.md)
- [A sound bundle failed after a second change of rate](a-sound-bundle-and-a-third-rate.md)
- [A spool file vanished unreported](a-spool-file-vanished-unreported.md)
- [A spool's file and its marker vanished together](a-marker-and-a-file-vanished-together.md)
- [A spool's leftovers made new frames late](leftovers-made-new-frames-late.md)
- [A stale catalogue denied a sensor (open)](a-stale-catalogue-denied-a-sensor.md)
- [A stalled backup lacked saved records](a-stalled-backup-lacked-saved-records.md)
- [A stalled disk and reads](a-stalled-disk-and-reads.md)
- [A standby compared values while its writer died](a-standby-compared-while-its-writer-died.md)
- [A standby dropped frames that repeat a time, and did not count them](a-standby-dropped-a-repeated-time.md)
- [A standby never took over for a moved sensor](a-standby-overlooked-a-moved-sensor.md)
- [A standby that had just started took over too soon](a-restarted-standby-took-over-too-soon.md)
- [A standby that had lost a device took over at a short stall](a-deaf-standby-took-over-at-a-stall.md)
- [A standby with a wrong clock logged what its writer then saved](a-standby-with-a-wrong-clock-logged-early.md)
- [A step back hid in the delay that it had swollen](a-step-back-hid-in-its-own-spread.md)
- [A step in the console passed over records](console-step.md)
- [A stop on a full disk passed for clean](a-stop-on-a-full-disk-seemed-clean.md)
- [A token of another dataset was taken for a record of this one](a-token-of-another-dataset.md)
- [A tracked clock's false time took the key of the true frame](a-tracked-clocks-false-time-took-a-true-key.md)
- [A tracked device's clock stepped back, and nothing noticed](a-devices-clock-stepped-back.md)
- [A tracked device's step forward was only worked off](a-devices-clock-stepped-forward.md)
- [A true frame passed for a repeat of its `future` twin](a-true-frame-passed-for-its-future-twin.md)
- [A twin took another substation's sensor](a-twin-took-anothers-sensor.md)
- [A wait and a silent group](a-wait-and-a-silent-group.md)
- [A wiped node was well for its first moments](a-wiped-node-was-well-at-first.md)
- [A write on full disks exited 1](a-write-on-full-disks-exited-1.md)
- [A writer could make up its replicas' rows](rows-made-up-by-a-writer.md)
- [A writer forgot two kinds of rejection, and reads stalled](a-writer-forgot-its-rejections.md)
- [A writer stamped records by a clock that nobody had confirmed](stamps-from-an-unconfirmed-clock.md)
- [A writer that sends each replica another batch](a-writer-that-sends-two-batches.md)
- [A writer that waited for another's sensor held the frontier in the past](a-seal-crept-behind-a-rival.md)
- [A writer that was deaf to a tracked clock was never relieved](a-deaf-writer-of-tracked-clocks-stayed.md)
- [A writer was replaced by itself](a-writer-replaced-by-itself.md)
- [A writer whose clock was ahead saved what its standby had logged](a-writer-ahead-saved-what-its-standby-logged.md)
- [A writer's first records of a sensor were late after an outage](a-first-record-in-an-outage.md)
- [After a move, a second writer logged what the first saved](two-slots-and-a-move.md)
- [After a restore, a moved sensor's keys were sought in the old cluster's groups](moved-sensor-after-a-restore.md)
- [An acked record missing from `late`](an-acked-record-missing-from-late.md)
- [An amendment from a slow clock changed an old bundle](a-slow-clock-changed-an-old-bundle.md)
- [An amendment missed records that were corrected far](an-amendment-missed-corrected-records.md)
- [An automatic key was saved twice](an-automatic-key-saved-twice.md)
- [An effect was rejected while its cause's writer waited for its claim](a-claim-was-held-up.md)
- [An expired key was logged as `late`, since its count seemed to have begun later](a-counts-first-record-was-skipped.md)
- [An expired key was saved again](an-expired-key-saved-again.md)
- [An idle client lost a cluster that had moved](an-idle-client-lost-a-cluster-that-moved.md)
- [An idle log's last write stayed in doubt for days](last-write-in-doubt-for-days.md)
- [An idle script's on-time record was late](an-idle-scripts-record-was-late.md)
- [An idle side stream kept a full disk full](an-idle-side-stream-kept-a-full-disk-full.md)
- [An import took a lost group's id](an-import-took-a-lost-groups-id.md)
- [An import took the group id of a lost dataset](an-import-took-a-lost-datasets-id.md)
- [An interrupt skipped a report](an-interrupt-skipped-a-report.md)
- [An interrupted `close` lost its rejections](an-interrupted-close-lost-its-rejections.md)
- [An old spool's records went to other sensors](a-spool-of-another-life.md)
- [An old writer declared a sensor in the next dataset of that name](an-old-writer-reached-the-next-dataset.md)
- [An overtaken effect was out of order after a backlog](a-backlog-did-not-wait-for-a-gap.md)
- [An untimed record under a hold was `unknown`, and lost](an-untimed-record-under-a-hold.md)
- [`append_many` changed values and times](append-many-changed-values.md)
- [Captures mixed or lost frames](captures-mixed-or-lost-frames.md)
- [Changed bundles verified, and a large sound one did not](changed-bundles-verified.md)
- [Closed streams piled up in the config](closed-streams-pile-up.md)
- [Declaring a PMU's sensor again split it, or doubled its frames](declaring-a-pmu-again-split-its-sensor.md)
- [Devices mixed on a shared port](devices-mixed-on-a-shared-port.md)
- [Each of a pair heard one frame of a repeated time](each-of-a-pair-heard-one-frame-of-a-time.md)
- [Effects were rejected as a restarted group found the time](an-effect-was-rejected-as-its-group-found-the-time.md)
- [Effects were rejected for a cycle that only a gateway's own order made](a-false-cycle-across-sessions.md)
- [Events at the edge of retention](events-at-the-edge-of-retention.md)
- [Events of a moved sensor](events-of-a-moved-sensor.md)
- [Expired rejections of one session decided for another](a-rejection-shut-out-lower-sessions.md)
- [Expiry overtook `extent` and the console](expiry-overtook-extent-and-the-console.md)
- [`flush` returned before a verdict](flush-before-a-verdict.md)
- [Following for days did not show the present](console-long-follow.md)
- [Four small faults of access and bad input](small-open-doors.md)
- [Frames in flight at a leap second were `future`](frames-in-flight-at-a-leap-second.md)
- [Frames off their rate's grid moved to later instants](frames-off-the-grid-were-moved.md)
- [Frames read by a later scale](frames-read-by-a-later-scale.md)
- [Frames that awaited a configuration died outside the span](held-frames-died-outside-the-span.md)
- [Half an import was restored as whole](half-an-import-restored.md)
- [Integers past a double](integers-past-a-double.md)
- [Large late records became unreadable](large-late-records.md)
- [Large records fill a disk](large-records-fill-a-disk.md)
- [Late records of a reused name](late-records-of-a-reused-name.md)
- [Many slow sensors swelled the index](slow-sensors-swell-the-index.md)
- [Memory stayed at its peak after a stall](memory-stayed-at-its-peak.md)
- [Missing replicas looked healthy](missing-replicas-looked-healthy.md)
- [Neither of a pair gave a verdict on a record that was logged](a-pair-gave-no-verdict-on-a-logged-record.md)
- [New records were `unknown` because a higher key had expired](unknown-though-nothing-expired.md)
- [No backup beside a stalled group (open)](no-backup-beside-a-stalled-group.md)
- [Of two late records with one key, the store kept the second](a-late-retry-passed-a-backlog.md)
- [One full node took the directory down](a-full-node-in-the-directory.md)
- [One full replica made term after term fail](a-full-replica-failed-every-term.md)
- [One full replica never applied a retention](full-replica-never-rejoined.md)
- [One node on a folder of another life took over its group](folder-of-another-life.md)
- [One of a pair with its clock behind gave frames other keys](a-pair-with-one-clock-behind.md)
- [One replica's queued Wedges stalled its group for seconds](queued-wedges-raised-the-timeout.md)
- [One slow clock blamed a sound writer](one-slow-clock-blamed-a-writer.md)
- [One URL and `serve`](one-url-and-serve.md)
- [One wrong clock postponed a rename](wrong-clock-postponed-a-rename.md)
- [Python and new sensors](python-and-new-sensors.md)
- [Python could not append many records of one wide sensor](a-wide-sensor-in-python.md)
- [Python hung after a fork](python-after-a-fork.md)
- [Reads behind a full link](reads-behind-a-full-link.md)
- [Repeated glitches dragged a tracked clock's correction along](repeated-glitches-dragged-the-correction.md)
- [Replicas differed for good after a forced recovery](replica-returns-after-a-forced-recovery.md)
- [Replicas saved batches that they could not serve](batches-that-cannot-be-served.md)
- [Replicas stored a stamp that was far ahead](stamp-far-ahead-was-stored.md)
- [Runs with a very old clock made the same keys](keys-of-an-old-clock.md)
- [Short scripts ignored a move](short-scripts-ignored-a-move.md)
- [Slow clocks took a retired sensor out of pictures at once](slow-clocks-hid-a-retired-sensor.md)
- [Small requests and a server's memory](small-requests-and-a-servers-memory.md)
- [`stable` did not wait for a new group](stable-did-not-wait.md)
- [`status` went by an old roster](status-went-by-an-old-roster.md)
- [Tables were misread, with exit 0](tables-were-misread.md)
- [The benchmark's own faults in long and overloaded runs](the-benchmark-under-overload.md)
- [The console rounded large numbers](console-digits.md)
- [The console showed values under the wrong instant](console-instant-box.md)
- [The console took an unchecked answer for a whole one](console-unchecked-for-late.md)
- [The lost span went by a wrong clock](the-lost-span-by-a-wrong-clock.md)
- [The picture's download lacked rows of the screen](console-picture-download.md)
- [The pictures that queued during a grace came last](queued-pictures-came-last.md)
- [The span of a kill began too late](the-lost-span-began-too-late.md)
- [The two of a pair told their callers different things about one key](two-entries-for-one-key.md)
- [The wrong one of a pair took over](the-wrong-one-of-a-pair-took-over.md)
- [Three commands tripped over a change beside them](commands-that-tripped.md)
- [Three failures that were the benchmark's own](three-failures-of-the-benchmark.md)
- [Three more checks had been loosened](three-more-checks-had-been-loosened.md)
- [Three of the simulator's checks had been loosened](three-checks-had-been-loosened.md)
- [Three small misreports](three-small-misreports.md)
- [Times of day had the wrong day](times-of-day-had-the-wrong-day.md)
- [Two full disks kept out the retention that would free them](full-disks-wedged-the-terms.md)
- [Two imports stored rows twice](two-imports-stored-rows-twice.md)
- [Two replacements lost a confirmed hold](two-replacements-lost-a-hold.md)
- [Two slow nodes made a gateway's first frames `future`](slow-nodes-made-frames-future.md)
- [Two slow nodes outvoted a script that was starting](slow-nodes-outvoted-a-script.md)
- [Two system tests left something to chance](two-system-tests-left-something-to-chance.md)
- [Under overload, memory and logs grew without bound](overload-starved-the-workers.md)
- [Waiting for a missing cause took the cores that recovery needed](a-missing-cause-took-the-cores.md)
- [What an overload still does](what-an-overload-still-does.md)
- [What fuzzing spools, HTTP, backups and host lists found](what-the-last-fuzzers-found.md)
- [`write` left its pipe unread](write-left-its-pipe-unread.md)
- [`write` never gave up while lines kept coming](write-never-gave-up.md)
- [Wrong clocks deleted history](wrong-clocks-deleted-history.md)
- [Wrong clocks sealed the future](wrong-clocks-sealed-the-future.md)
- [Zooming out past 1970 broke the console](console-ends-of-time.md)
