# Bugs

One entry for each: how it showed, its cause, the fix, the test, and what failed on the way. The decisions are in [the journal](../README.md).

- [132 kV was stored as 66 V](a-cfg3-was-never-asked-for.md)
- [`--amend` added rows that were there](amend-added-rows-that-were-there.md)
- [`--amend` missed a lifted record](amend-missed-a-lifted-record.md)
- [`--derive` rounded a summary's integers](derive-rounded-integers.md)
- [`/v1/late` ignored its revision](the-late-page-ignored-its-revision.md)
- [`append_many` changed values and times](append-many-changed-values.md)
- [`cert --out` overwrote the authority's key](cert-overwrote-the-authoritys-key.md)
- [`extent` left out a hold that was dropped but still kept](an-extent-left-out-a-former-hold.md)
- [`flush` returned before a verdict](flush-before-a-verdict.md)
- [`import_table` read headings by other rules than `import`](a-frame-had-other-rules-than-its-csv.md)
- [`import_table` shifted UTC times by the store's zone](a-table-was-shifted-by-the-stores-zone.md)
- [`late` silently lacked the entries that a restore had lost](late-silently-lacked-entries.md)
- [`North_STAT` was no status word](a-status-word-lost-its-meaning.md)
- [`of()` a slower sensor had false NaNs](of-a-slower-sensor-had-false-nans.md)
- [`of()` is NaN for a report that the other sensor timed 1 µs later](of-is-nan-for-a-report-a-microsecond-later.md)
- [`of()` looked ahead in a leap second](of-looked-ahead-in-a-leap-second.md)
- [`of()` missed the late records of a sensor that was not selected](of-missed-late-records.md)
- [`of()` missed what its sensor recorded in another class](of-missed-another-class.md)
- [`publish` blanked a slower sensor](publish-blanked-a-slower-sensor.md)
- [`publish` could not resume from an expired place](publish-could-not-resume-from-an-expired-place.md)
- [`publish` dropped or misled its clients](publish-dropped-or-misled-its-clients.md)
- [`publish` filled in what it did not know](publish-filled-in-what-it-did-not-know.md)
- [`publish` lost a PMU that had moved](publish-lost-a-pmu-that-had-moved.md)
- [`publish` read counts as floats](publish-read-counts-as-floats.md)
- [`publish` sent a later sample](publish-sent-a-later-sample.md)
- [`publish` sent one PMU as another, and a relay as absent](publish-sent-another-pmu.md)
- [`recover` waited out the lateness, and blamed a sound node](recover-waited-out-the-lateness.md)
- [`serve` hung if nobody read its standard error](serve-hung-on-an-unread-log.md)
- [`serve` took writes from anyone](serve-took-writes-from-anyone.md)
- [`stable` did not wait for a new group](stable-did-not-wait.md)
- [`status` and `can-stop` counted voters for copies](status-and-can-stop-counted-voters-for-copies.md)
- [`status` blamed a sound node after a restore](status-blamed-a-node-after-a-restore.md)
- [`status` counted replicas that could not serve](a-cut-off-replica-was-counted.md)
- [`status` failed in a cluster that had no `live`](status-failed-without-live.md)
- [`status` missed a client's expiry](status-missed-an-expiry.md)
- [`status` took an old cluster file for an outage](status-took-an-old-cluster-file-for-an-outage.md)
- [`status` went by an old roster](status-went-by-an-old-roster.md)
- [`summary --every` ignored the rollups](a-grid-ignored-the-rollups.md)
- [`write` gave up before its `--wait`](write-gave-up-before-its-wait.md)
- [`write` left its pipe unread](write-left-its-pipe-unread.md)
- [`write` never gave up while lines kept coming](write-never-gave-up.md)
- [A `future` entry expired before its own time did](a-future-entry-expired-before-its-time.md)
- [A `future` record was counted in a gap](a-future-record-was-counted-in-a-gap.md)
- [A backlog behind causes never drains (fixed in part)](a-backlog-behind-causes-never-drains.md)
- [A backlog for the 33rd hold was `unknown`](a-backlog-in-an-old-hold-was-unknown.md)
- [A backlog kept the sources unread, and a kill lost seconds](a-backlog-kept-the-sources-unread.md)
- [A backlog lost its longer grace](a-backlog-lost-its-longer-grace.md)
- [A backlog of rewriting asked a side stream for one block at a time](a-backlog-asked-for-one-block-at-a-time.md)
- [A backlog was saved with no seal, and filled tight disks for good](a-backlog-was-saved-with-no-seal.md)
- [A backlog with causal chains never drained](a-backlog-with-chains-never-drained.md)
- [A backup deleted rollups that an earlier copy needed](a-backup-deleted-an-earlier-copys-rollups.md)
- [A backup deleted the last copy of what was dropped or had expired](a-backup-deleted-the-last-copy.md)
- [A backup exited 0 with an old cut](backup-with-an-old-cut.md)
- [A backup had effects without their causes](a-backup-had-effects-without-causes.md)
- [A backup lacked a longer retention](a-backup-lacked-a-longer-retention.md)
- [A backup that exited 0 could not be restored](a-backup-skipped-blocks.md)
- [A backup took a replica's word for what its group has](backup-from-a-replica-that-lacks.md)
- [A backup took the files of another life for its own](backup-of-another-life.md)
- [A band was always true, and a limit meant two things](a-band-was-always-true.md)
- [A batch that was spoilt in memory got a sound checksum in its block](a-spoilt-batch-got-a-sound-checksum.md)
- [A blip stalled a narrow link for good](a-blip-stalled-a-narrow-link-for-good.md)
- [A bundle's count could be any number](a-bundles-count-could-be-any-number.md)
- [A burst of late records held the seal](a-burst-of-late-records-held-the-seal.md)
- [A burst that ended in an untimed record told no time](a-burst-that-ended-untimed-told-no-time.md)
- [A busy gateway gave up its priority, and starved](a-busy-gateway-starves.md)
- [A busy writer got no acks while it could not hear one member](a-busy-writer-never-heard-a-member.md)
- [A caller that was pushed back held the seal for good](a-caller-that-was-pushed-back-held-the-seal-for-good.md)
- [A capture amended a twin](a-capture-amended-a-twin.md)
- [A capture missed a change before its first frame](a-capture-missed-a-change.md)
- [A capture missed a renamed sensor](a-capture-missed-a-renamed-sensor.md)
- [A capture without its CFG-3 joined a scaled sensor](a-capture-without-its-cfg3-joined-a-scaled-sensor.md)
- [A capture's samples behind a queue](a-captures-samples-behind-a-queue.md)
- [A cause expired as it was saved, and each such cause stalled everything](a-cause-expired-in-a-backlog.md)
- [A cause was queued behind its own effect](a-cause-behind-its-effect.md)
- [A cause was saved after its effect had been rejected](a-cause-saved-after-its-effect-was-rejected.md)
- [A change during a backup was half restored](a-change-during-a-backup-was-half-restored.md)
- [A change of class ended the gap of a relay whose gateway was away](a-script-ended-a-dead-gateways-gap.md)
- [A change of class left records behind](a-change-of-class-left-records-behind.md)
- [A change of class overtook an idle script](a-move-overtook-an-idle-script.md)
- [A change of class took sensors from their only writer](a-change-of-class-took-sensors-from-their-writer.md)
- [A change of class was reported before it was made](a-change-of-class-was-not-seen-through.md)
- [A change of scale went unseen](a-change-of-scale-went-unseen.md)
- [A change that was refused took effect later](a-refused-change-took-effect-later.md)
- [A changed file was stored twice](a-changed-file-was-stored-twice.md)
- [A class was read before a lost move was back](a-class-was-read-before-a-lost-move-was-back.md)
- [A clean restart stranded a group that had a dead node](clean-restart-strands-a-group.md)
- [A clean stop closed streams that a kill would have left open](a-clean-stop-closed-streams-too-soon.md)
- [A collector's credential could delete a group](a-collectors-word.md)
- [A confirmed hold raced with expiry](hold-raced-with-expiry.md)
- [A copy of a backup shared its lock](a-copy-of-a-backup-shared-its-lock.md)
- [A copy of a cluster's disks deleted the original's tier](a-copy-of-the-disks-deleted-the-tier.md)
- [A copy took an index for whole](a-copy-took-an-index-for-whole.md)
- [A corrected clock beside another fault](a-corrected-clock-beside-another-fault.md)
- [A crowd of pictures took 4 GB](a-crowd-of-pictures-took-4-gb.md)
- [A cut answer in HTTP/1.0](a-cut-answer-in-http-1-0.md)
- [A cut in a move stopped the new group](a-cut-in-a-move-stopped-the-new-group.md)
- [A cut that had lost a block was listed as restorable](a-cut-without-a-block-was-listed.md)
- [A cycle of samples at another rate](a-cycle-at-another-rate.md)
- [A damaged disk kept a new group from starting](damaged-disk-kept-a-new-group-from-starting.md)
- [A damaged label lost the rest of its file, uncounted](a-damaged-label-lost-its-file.md)
- [A damaged manifest lost a pin](a-damaged-manifest-lost-a-pin.md)
- [A dead relay stayed good after a restart](a-dead-relay-stayed-good-after-a-restart.md)
- [A dead script was taken for a live rival](a-dead-script-seemed-to-write.md)
- [A dead script's own record ended its gap](a-dead-scripts-own-record-ended-its-gap.md)
- [A dead script's successor sealed past its own records](a-dead-scripts-successor-sealed-past-its-records.md)
- [A deaf gateway stopped sooner with a spool than without](a-deaf-gateway-with-a-spool-stopped.md)
- [A denial came for the next sensor](a-denial-came-for-the-next-sensor.md)
- [A derivation changed the events of stored channels](a-derivation-changed-stored-channels-events.md)
- [A derived secondary value was exported as primary](a-derived-secondary-was-primary.md)
- [A device changed its scale as the gateway connected](a-change-as-the-gateway-connected.md)
- [A device that only the standby heard](a-device-that-only-the-standby-heard.md)
- [A device that returns by itself has late frames](a-device-that-returns-by-itself.md)
- [A device was away within its lateness](a-bursty-device-was-away-within-its-lateness.md)
- [A directory that had lost changes undid a hold, or never found a group again](a-lost-change-was-overwritten.md)
- [A disk with no room for a block was not freed](a-full-disk-was-not-freed.md)
- [A disproved rate kept wrong times](a-disproved-rate-kept-wrong-times.md)
- [A drain ended while the tier had the only copy of recent history](a-drain-left-recent-history-in-the-tier.md)
- [A drain left no replica that could read the tier](a-drain-left-no-replica-that-could-read-the-tier.md)
- [A dropped dataset gave way to an old drill](a-dropped-dataset-gave-way-to-a-drill.md)
- [A dropped dataset stayed on a replaced node](a-dropped-dataset-stayed-on-a-replaced-node.md)
- [A failed backup kept its disk full](failed-backup-keeps-its-disk-full.md)
- [A false gap after a move](a-false-gap-after-a-move.md)
- [A false rate stood in a long capture that lacked every wrap](a-false-rate-outlasted-the-wait-for-proof.md)
- [A false time near the limit still took the true frame's key](a-near-false-time-took-a-true-key.md)
- [A far client went by a part of the catalogue](a-far-client-went-by-half-a-catalogue.md)
- [A far directory was never reached, and a silent one never asked again](a-far-directory-was-never-reached.md)
- [A far writer never moved a sensor, and the command said nothing](a-far-writer-never-moved-a-sensor.md)
- [A farewell went to a deaf replica](a-farewell-went-to-a-deaf-replica.md)
- [A fast clock that no node had seen outlived a reboot](a-fast-clock-outlived-a-reboot.md)
- [A feed gave no notice of doubts](a-feed-gave-no-notice-of-doubts.md)
- [A file and a backlog filled the same gap](a-file-and-a-backlog-filled-one-gap.md)
- [A file was added past a silent old node](a-file-was-added-past-a-silent-old-node.md)
- [A file's row beside a moved or far-corrected sensor's record](a-row-beside-a-moved-or-corrected-record.md)
- [A file's row did not give way to a later backlog, and cut times doubled reports](a-row-did-not-give-way-to-a-later-backlog.md)
- [A file's row stayed beside a moved or corrected sensor's record](a-row-stayed-beside-a-corrected-record.md)
- [A final gap vanished after later outages](a-final-gap-vanished.md)
- [A finer step misses records that have not expired](a-finer-step-missed-kept-records.md)
- [A firing that the directory had lost was not found again](a-lost-firing-was-not-found-again.md)
- [A firing was listed under its sensor's later name](a-firing-took-a-later-name.md)
- [A first record copied the whole picture](a-first-record-copied-the-whole-picture.md)
- [A first record was cut with no notice in HTTP and Python](a-cut-first-record-had-no-notice.md)
- [A forced recovery changed final pictures](a-forced-recovery-changed-final-pictures.md)
- [A forced recovery on a newcomer lost all history](a-forced-recovery-on-a-newcomer-lost-all-history.md)
- [A forced recovery waits for a dead peer's base (open)](a-forced-recovery-waits-for-a-dead-peers-base.md)
- [A forked child hung on a notice](a-child-hung-on-a-notice.md)
- [A former class stopped a sensor's present one](a-former-class-stopped-a-sensors-present-one.md)
- [A former gateway took its tags back](a-former-gateway-took-its-tags-back.md)
- [A former self pushed its successor out](a-former-self-pushed-its-successor-out.md)
- [A frame from the future was saved after it had waited](a-future-frame-that-waited.md)
- [A frame from the future was shown as a late record](a-future-frame-shown-as-late.md)
- [A frame under a hold was `unknown`, and was lost](a-held-frame-was-unknown.md)
- [A frame with a false time took the key of the true one](a-false-time-took-a-true-key.md)
- [A frame's key depended on the frame before it](a-key-depended-on-the-frame-before.md)
- [A fresh cause was taken for expired](a-cause-taken-for-expired.md)
- [A fresh key with an old time was judged twice](a-fresh-key-with-an-old-time.md)
- [A frontier waited for a worker that never ran](a-frontier-waited-for-a-starved-worker.md)
- [A full disk was filled under a fetch](a-full-disk-was-filled-under-a-fetch.md)
- [A full script told its own verdict on a key that another slot was logging](a-full-script-told-its-own-verdict.md)
- [A full script took itself for idle](a-full-script-took-itself-for-idle.md)
- [A full spare was kept](a-full-spare-was-kept.md)
- [A gap held saved records](a-gap-held-saved-records.md)
- [A gateway and its spool outlived their dataset](a-gateway-outlived-its-dataset.md)
- [A gateway could not start after a loss of power](a-gateway-could-not-start-after-a-power-loss.md)
- [A gateway that could not hear had on-time records rejected](a-deaf-gateway-was-cut-off.md)
- [A gateway that started in an outage forgot its device's host and scales](a-start-in-an-outage-forgot-the-device.md)
- [A gateway that was killed for 50 ms stayed out for as long as the directory](a-killed-gateway-needed-the-directory.md)
- [A gateway that was stopped in an outage needed the directory](a-stopped-gateway-needed-the-directory.md)
- [A gateway told its own verdict on a key that another slot had logged](a-second-slots-entry-was-not-known.md)
- [A gateway waited for a starved thread's lock](a-gateway-waited-for-a-starved-threads-lock.md)
- [A gateway's expiring credential showed only on the machine that issued it](an-expiry-showed-only-where-it-was-issued.md)
- [A gateway's own pause was taken for a slow path](a-pause-was-taken-for-a-slow-path.md)
- [A gateway's reload undid a rename](a-reload-undid-a-rename.md)
- [A gateway's return was misdated if its group had been down too](a-restart-misdated-a-relays-gap.md)
- [A glob in brackets was a list](a-glob-in-brackets-was-a-list.md)
- [A GOOSE state was shown before it came](a-goose-state-was-shown-before-it-came.md)
- [A group that had been wholly replaced was called lost](a-replaced-group-was-called-lost.md)
- [A group that restarted over slow links kept a slow time](slow-links-set-a-slow-ceiling.md)
- [A group whose first term was forced had no earlier revisions](a-forced-first-term-had-no-revisions.md)
- [A group with no writer stopped all triggers and cuts after an outage](an-unused-group-awaited-a-witness.md)
- [A guess about a file was for ever, or unseen](guesses-about-files.md)
- [A guest saw a device's address in an archive](a-guest-saw-an-address-in-an-archive.md)
- [A guest was told that it had no sensor while the directory was down](a-guest-had-no-sensors-while-the-directory-was-down.md)
- [A guest was told too much, and too little](a-guest-was-told-too-much.md)
- [A handed record waited for a record of another sensor](handed-record-waited-for-another-sensor.md)
- [A heading decided, unseen, whether a mean was circular](a-heading-decided-what-was-an-angle.md)
- [A heading that mentioned UTC overruled the given zone](a-heading-that-mentioned-utc-overruled-the-zone.md)
- [A heading with two zones was read as UTC](a-heading-with-two-zones-was-utc.md)
- [A held picture's derived value turned NaN](a-held-pictures-value-turned-nan.md)
- [A held picture's value turned NaN for a record just before the hold](a-held-pictures-value-turned-nan-again.md)
- [A held span gained a false gap](a-held-span-gained-a-false-gap.md)
- [A held span was expired, and a hold was refused that could be kept](a-held-span-was-expired.md)
- [A held span without its late view](a-held-span-without-its-late-view.md)
- [A hold kept a full disk full](a-hold-kept-a-full-disk-full.md)
- [A hold lacked what its reads need](a-hold-lacked-what-its-reads-need.md)
- [A hold that began in a lost span could not be read](a-hold-in-a-lost-span-expired.md)
- [A key that was `future` was saved once its rejection had expired](a-future-key-was-saved-later.md)
- [A kill before the cluster was reached went unreported](a-kill-before-the-cluster-was-reached.md)
- [A kill hid frames that had found no room](a-kill-hid-frames-that-found-no-room.md)
- [A kill lost the mark of a fast clock](a-kill-lost-the-mark-of-a-fast-clock.md)
- [A kill lost the time at which a relay's state began](a-kill-lost-the-time-of-a-relays-state.md)
- [A kill or a stop lost samples that awaited their rate](a-kill-lost-samples-that-awaited-their-rate.md)
- [A killed script kept an archive's sensors for ever](a-killed-script-kept-an-archives-sensors.md)
- [A killed script's successor waited in a sensor's former group](a-successor-waited-in-a-sensors-former-group.md)
- [A late CFG-3 did not prevail](a-late-cfg3-did-not-prevail.md)
- [A late record added a gap to a stable span](a-late-record-added-a-gap.md)
- [A late reset hid the next trip from a trigger](a-late-reset-hid-the-next-trip.md)
- [A later change of class erased a past gap](a-later-change-of-class-erased-a-gap.md)
- [A later rename refused a past read](a-later-rename-refused-a-past-read.md)
- [A later retirement or change of class spoiled a past read](a-later-change-spoiled-a-past-read.md)
- [A later sensor](a-later-sensor.md)
- [A leap second could close a writer's stream](a-leap-second-could-close-a-stream.md)
- [A leap second made records seem older than they were](a-leap-second-made-records-seem-older.md)
- [A leap second on any day](a-leap-second-on-any-day.md)
- [A learner copied bases for ever](a-learner-copied-bases-for-ever.md)
- [A leaver erased the last copy of a span](a-leaver-erased-the-last-copy.md)
- [A limit on threads aborted nodes and `serve`](a-limit-on-threads-aborted-nodes-and-serve.md)
- [A list of numbers made a channel of integers](a-list-of-numbers-made-integers.md)
- [A long alias took gigabytes](a-long-alias-took-gigabytes.md)
- [A long read did not follow its group](a-long-read-did-not-follow-its-group.md)
- [A long rollup step kept the log from being rewritten](a-long-rollup-kept-the-log-from-being-rewritten.md)
- [A long table became one channel](a-long-table-became-one-channel.md)
- [A longer retention exited 0, and the old one deleted](longer-retention-in-an-outage.md)
- [A look at an earlier copy hid the latest cut](a-look-at-an-earlier-copy-hid-the-latest-cut.md)
- [A loss that no spool showed raised no alarm](a-loss-that-no-spool-showed.md)
- [A lost batch that nobody missed](a-lost-batch-that-nobody-missed.md)
- [A lost change of class stayed lost, or a rename hid it](a-lost-move-stayed-hidden.md)
- [A lost mark hid a dataset of a tier](a-lost-mark-hid-a-dataset.md)
- [A lost move back to a former class stayed lost](a-lost-return-to-a-class-stayed-lost.md)
- [A lost receipt kept newcomers out, and a restore counted as a shortening](a-lost-receipt-kept-newcomers-out.md)
- [A lost sensor came back with only one of its groups](a-lost-sensor-came-back-in-one-group.md)
- [A lower `max_skew` closed a sound writer's stream](a-lower-max-skew-closed-a-stream.md)
- [A mark of doubt could be overwritten](a-mark-of-doubt-could-be-overwritten.md)
- [A matrix had values at other times](a-matrix-had-values-at-other-times.md)
- [A member that copied a hold fetched nothing](a-copy-stopped-all-fetching.md)
- [A mender read back its own write](a-mender-read-back-its-own-write.md)
- [A mount that hung kept a node from stopping](a-hung-mount-held-the-node.md)
- [A move forgot a sensor's lifts and gaps](a-move-forgot-lifts-and-gaps.md)
- [A move out of a group that its gateway could not hear held the new group](a-move-from-a-group-out-of-reach.md)
- [A move overtook a backlog whose gap a file had filled](a-move-overtook-a-backlog.md)
- [A move that never happened](a-move-that-never-happened.md)
- [A move that the directory had lost made a class's pictures smaller](a-lost-move-made-pictures-smaller.md)
- [A move to a quicker class gave a relay a false gap](a-move-to-a-quicker-class-made-a-gap.md)
- [A move's note remembered records that a restore left out](a-moves-note-outlived-a-restore.md)
- [A moved node's old process still voted](a-moved-nodes-old-process-voted.md)
- [A moved sensor gained a false gap under a hold](a-moved-sensors-hold-gained-a-false-gap.md)
- [A moved sensor's on-time records were late while a former group was out](a-followed-sensors-records-were-late.md)
- [A name merged the sensors of a table](a-name-merged-a-tables-sensors.md)
- [A name with brackets had no rollups, and a hold lacked its firing](two-small-holes-past-the-retention.md)
- [A name with stray spaces made another sensor](a-name-with-stray-spaces.md)
- [A new group was sealed up to the present](a-new-group-was-sealed-up-to-the-present.md)
- [A new sensor stalled every picture for six seconds](a-new-sensor-stalled-every-picture.md)
- [A new sensor's record was late after the directory's outage](a-new-sensors-record-holds-what-nobody-reads.md)
- [A newcomer chased its peer's base](a-newcomer-chased-its-peers-base.md)
- [A newcomer had a saved cause's effect rejected](a-newcomer-had-a-saved-causes-effect-rejected.md)
- [A newcomer kept a stale replica waiting](a-newcomer-kept-a-stale-replica-waiting.md)
- [A newcomer never got its history](a-newcomer-never-got-its-history.md)
- [A newcomer rested while the files of its new base expired](newcomer-rested-while-its-files-expired.md)
- [A newcomer that was fetching upset the tier](a-fetching-newcomer-upset-the-tier.md)
- [A newcomer waited for ever for a file of the late log](newcomer-waited-for-an-expired-late-file.md)
- [A newcomer's copy got it replaced](a-newcomers-copy-got-it-replaced.md)
- [A newly ticked sensor was not drawn](console-new-channels.md)
- [A node of 0.6.0 that was down could come to serve a dataset with classes](a-silent-old-node-got-a-class.md)
- [A node that could not listen said "Invalid argument"](a-node-that-could-not-listen-said-invalid-argument.md)
- [A node that was cut off deposed the directory's writer](a-node-that-was-cut-off-deposed-the-directorys-writer.md)
- [A node took up another authority's credential](a-foreign-credential.md)
- [A notice left out a gap before the first record](a-notice-left-out-a-first-gap.md)
- [A pair had less grace than a lone gateway](each-of-a-pair-has-a-grace.md)
- [A pair kept the later of two late records with one key (open)](a-pair-kept-the-later-of-two-records.md)
- [A pair left a group to the clock, and on-time records were late](a-pair-left-a-group-to-the-clock.md)
- [A pair logged one frame as `future` and as `late`](a-pair-logged-a-frame-as-future-and-late.md)
- [A pair numbered one frame in two ways](two-kinds-of-key-for-one-frame.md)
- [A pair reported a loss that it had prevented](a-pair-reported-a-loss-that-it-had-prevented.md)
- [A pair saved one PMU's values in another's sensor](a-pair-mixed-two-namesakes.md)
- [A pair that restarted in one outage sealed past its gaps](a-restarted-pair-sealed-past-its-gaps.md)
- [A passing disk error stranded a group that had a dead node](passing-disk-error-strands-a-group.md)
- [A past picture of a class showed the older of two records](a-past-picture-of-a-class-was-older.md)
- [A past window gave no notice of a new late record](console-late-notice.md)
- [A pattern was `lost` at instants before the lost sensor's first record](a-pattern-was-lost-before-its-sensor.md)
- [A phasor followed the clock's correction](a-phasor-followed-the-correction.md)
- [A picture larger than a message](a-picture-larger-than-a-message.md)
- [A picture of over four million sensors aborted its replicas](a-picture-of-over-four-million-sensors-aborted-its-replicas.md)
- [A picture was given at a revision whose late records were gone](picture-at-a-revision-whose-late-records-were-gone.md)
- [A pin had two owners](a-pin-had-two-owners.md)
- [A PMU that changed its concentrator was dropped](a-pmu-that-changed-its-concentrator-was-dropped.md)
- [A PMU that had gone back to a sensor could not be retired](a-pmu-that-went-back-could-not-be-retired.md)
- [A PMU that moved within its gateway lost its sensor or its IDCODE](a-pmu-that-moved-was-lost.md)
- [A PMU was dropped for a former sensor's retirement, or took its twin's sensor](a-pmu-lost-its-sensor-or-took-anothers.md)
- [A port without the guard](a-port-without-the-guard.md)
- [A prefix stored a table's rows again](a-prefix-stored-a-tables-rows-again.md)
- [A printed span lost its first record](a-printed-span-lost-its-first-record.md)
- [A product was read as a glob](a-product-was-read-as-a-glob.md)
- [A prune failed on a full disk beside a copy by hard links](a-prune-beside-hard-links.md)
- [A prune needed room](a-prune-needed-room.md)
- [A published bit was another word's](a-bit-in-another-word.md)
- [A published frame meant something else to its client](what-a-published-frame-means.md)
- [A purged copy was still listed](a-purged-copy-was-still-listed.md)
- [A Python writer could not take a further sensor on](a-writer-never-became-ready.md)
- [A quality that came before its value](a-quality-before-its-value.md)
- [A queue that rested passed for a slower path](a-resting-queue-passed-for-a-slower-path.md)
- [A quick restart left the spool unsent](a-quick-restart-left-the-spool-unsent.md)
- [A quiet sensor was in neither class's picture, and first records stayed behind](a-quiet-sensor-is-between-classes.md)
- [A range failed on a narrow link](a-range-failed-on-a-narrow-link.md)
- [A range in Python went by the names at its start](a-range-went-by-the-names-at-its-start.md)
- [A rank rounded its integers](a-rank-rounded-integers.md)
- [A read across a lost span kept old values](a-read-across-a-lost-span-kept-old-values.md)
- [A read bound its names more than once](names-were-bound-again.md)
- [A read of the least instant overflowed](a-read-of-the-least-instant-overflowed.md)
- [A reader's memory changed a class's answer](a-readers-memory-changed-a-classs-answer.md)
- [A rebalance made a group with no writer](a-rebalance-made-a-group-with-no-writer.md)
- [A rebalance undid a change of class](a-rebalance-undid-a-change-of-class.md)
- [A record in doubt was passed](a-record-in-doubt-was-passed.md)
- [A record of a forgotten session was `unknown`, and lost](a-forgotten-session-was-unknown.md)
- [A record of the sensor in `of()` stopped a trigger](a-reference-stopped-a-trigger.md)
- [A record was stamped after a later one of its session, in a new group](a-new-groups-batch-seemed-an-archives.md)
- [A record with very many causes got no verdict](very-many-causes.md)
- [A recovered directory showed settings that its groups did not have](directory-behind-its-groups.md)
- [A recovered group joined no new branch of its tier](a-recovered-group-joined-no-new-branch.md)
- [A refrTm of whole seconds put samples a second early](a-refrtm-of-whole-seconds-put-samples-a-second-early.md)
- [A refused `dataset set` left a class](a-refused-setting-left-a-class.md)
- [A refused twin went on in the other's sensor](a-refused-twin-went-on-in-the-others-sensor.md)
- [A relay that fell silent between two parts of a capture stayed good](a-relay-fell-silent-between-two-captures.md)
- [A relay's facts were lost or misapplied](a-relays-facts-were-lost.md)
- [A relay's lane ended, and a brief trip did not show](console-state-lanes.md)
- [A relay's slow trip was late](a-relays-slow-trip-was-late.md)
- [A relay's state was observed without being heard, or not at all](a-relay-was-observed-unheard-or-not-at-all.md)
- [A reload beside a paused node made frames late](a-reload-beside-a-paused-node-made-frames-late.md)
- [A reload dropped a device's unread frames](a-reload-dropped-unread-frames.md)
- [A reload threw away unread samples](a-reload-threw-away-unread-samples.md)
- [A reload with a mistake was accepted](a-reload-with-a-mistake-was-accepted.md)
- [A removed device made every takeover slow](a-removed-device-made-takeovers-slow.md)
- [A rename that was under way in a backup refused reads after the restore](a-restored-rename-refused-reads.md)
- [A renewal made a guest a reader of everything](a-renewal-made-a-guest-a-reader.md)
- [A reopened stream forgot what its side stream carried](a-reopened-stream-forgot-its-side-stream.md)
- [A repair copied from itself, and forgot the damage](repair-copied-from-itself.md)
- [A repair gave up what no peer had](a-repair-gave-up-what-no-peer-had.md)
- [A repair slowed itself down](a-repair-slowed-itself-down.md)
- [A repair took the shorter history](a-repair-took-the-shorter-history.md)
- [A repair, or catching up, gave up what no peer had](a-repair-merges.md)
- [A replacement never ended](a-slow-copy-never-ended.md)
- [A replacement took a spare that had no room](a-replacement-took-a-spare-with-no-room.md)
- [A replica crashed in a forced recovery](a-stand-in-crashed.md)
- [A replica kept a late log with a hole](a-forgotten-side-stream.md)
- [A replica never copied a hold from a peer whose base trailed its own](a-hold-was-never-copied.md)
- [A replica that was away deleted a hold, and the loss spread](hold-lost-by-a-replica-that-was-away.md)
- [A replica that was paused within a turn read its messages by a stale clock](a-paused-replica-read-by-a-stale-clock.md)
- [A replica went on writing to deleted files](a-replica-wrote-to-deleted-files.md)
- [A restart beside a dead node stopped a group in mid-move](a-restart-beside-a-dead-node-stopped-a-move.md)
- [A restart beside a second slot split a sensor](a-restart-beside-a-second-slot-split-a-sensor.md)
- [A restart beside a stuck group lost a healthy group's frames](a-restart-beside-a-stuck-group.md)
- [A restart dropped samples that waited for their second](a-restart-dropped-samples-that-awaited-their-second.md)
- [A restart forgot what was evicted](a-restart-forgot-what-was-evicted.md)
- [A restart judged a `future` frame again](a-restart-judged-a-future-frame-again.md)
- [A restart made another gateway read its whole backlog into memory](a-restart-made-a-writer-read-its-backlog.md)
- [A restart reordered a line](a-restart-reordered-a-line.md)
- [A restarted group with no client stands for ten times its outage](a-start-with-no-client.md)
- [A restarted writer retook a sensor that it had handed over](a-restarted-writer-retook-a-sensor.md)
- [A restore dropped datasets that were not its own](a-restore-dropped-what-was-not-its-own.md)
- [A restore from a tier stopped the triggers](a-restore-stopped-the-triggers.md)
- [A restore from a tier went by its own clock](a-restore-went-by-its-own-clock.md)
- [A restore met the directory's own change](a-restore-met-the-directorys-own-change.md)
- [A restore showed a gap before its cut](a-restore-showed-a-gap-before-its-cut.md)
- [A restore took a dead ancestor](a-restore-took-a-dead-ancestor.md)
- [A restore took the id of a group that the directory had lost](a-restore-took-a-lost-groups-id.md)
- [A restore was called a lost group](a-restore-was-called-a-lost-group.md)
- [A restored cluster deleted history under its hold](a-restores-hold-was-too-short.md)
- [A restored cluster remembered records that it lacked](a-restore-remembered-what-it-left-out.md)
- [A restored cluster's lost directory was made again](lost-directory-made-again.md)
- [A restored rename had another instant](a-restored-rename-had-another-instant.md)
- [A restored replica fetched its last block back from the tier](a-restored-replica-fetched-its-last-block.md)
- [A retention that was put back between two cuts left no earlier copy](a-mistake-between-two-cuts.md)
- [A retired relay gained a gap once its history was rewritten](a-retired-relay-gained-a-gap.md)
- [A retirement became a gap once it had ended](a-retirement-became-a-gap.md)
- [A retry overtook its first attempt](a-retry-overtook-its-first-attempt.md)
- [A returning device was started before it was awaited](a-returning-device-was-started-before-it-was-awaited.md)
- [A returning site revived the history that was given up](a-returning-site-revived-its-history.md)
- [A reused name was two sensors' at one instant](a-reused-name-was-two-sensors.md)
- [A revision came from replicas that had forgotten its late records](a-revision-from-a-replica-that-had-forgotten.md)
- [A revision differed once restored](revision-differs-once-restored.md)
- [A revision, and a move to a slower class](a-revision-and-a-move-to-a-slower-class.md)
- [A revocation revoked nothing](a-revocation-that-revoked-nothing.md)
- [A revoked HTTP write went on saving its lines](a-revoked-write-went-on-saving.md)
- [A revoked node went on getting live data](a-revoked-peer-that-listens.md)
- [A rolling restart across sites lowered the ceiling](a-rolling-restart-lowered-the-ceiling.md)
- [A round trip lost spaces, and a channel of NaN](a-round-trip-lost-spaces-and-nan.md)
- [A running `serve` lost its TLS with a line of the cluster file](serve-lost-its-tls-with-the-cluster-file.md)
- [A running script that was cut off kept its old names](a-running-script-kept-its-old-names.md)
- [A running script wrote a name's former sensor](a-script-kept-a-name.md)
- [A salvage stopped at a new sensor](a-salvage-stopped-at-a-new-sensor.md)
- [A saved cause was asked about again](a-saved-cause-was-asked-about-again.md)
- [A scaled angle had a plain mean](a-scaled-angle-had-a-plain-mean.md)
- [A script gave up a cause that it held itself](a-script-gave-up-a-cause-that-it-held.md)
- [A script refused the records of a sensor that was just added](a-sensor-that-was-just-added.md)
- [A script repeated one batch on a narrow link](a-script-repeated-one-batch-on-a-narrow-link.md)
- [A script saved a record in a sensor that had lost its name](a-script-wrote-by-an-old-name.md)
- [A script sealed past the records that its caller had kept](a-script-sealed-what-its-caller-kept.md)
- [A script that fell idle in a move barred it for good](an-idle-script-barred-a-move.md)
- [A script that finished before its claim was answered ended a relay's gap](a-script-finished-before-its-claim-was-answered.md)
- [A script that is full of late records held every picture](a-full-script-held-every-picture.md)
- [A script that let go of its sensors held an effect, and the frontier, for good](a-script-that-let-go-held-an-effect.md)
- [A script that missed a rename held pictures for 10 s](a-missed-rename-held-pictures.md)
- [A script that was far from its nodes could never write](a-far-script-could-never-write.md)
- [A script that was run again in an outage exited 6](a-dead-script-was-blamed-for-an-outage.md)
- [A script with a drifting clock marked nothing](a-drifting-script-marked-nothing.md)
- [A script's late records held up other sensors' pictures](a-scripts-late-records-held-pictures.md)
- [A script's lines became late behind a registration](lines-behind-a-registration.md)
- [A script's move cut a gap short](a-scripts-move-cut-a-gap-short.md)
- [A script's on-time records were late after it followed a sensor away and back](a-sensor-was-followed-back-too-late.md)
- [A script's seal passed a record whose sensor it was taking on (fixed in part)](a-new-sensors-record-was-late.md)
- [A seal overtook the frames that had waited for their sensors](a-seal-overtook-waiting-frames.md)
- [A second `close` said that all was saved](a-second-close-said-all-was-saved.md)
- [A second PMU took the first one's sensor away](a-second-pmu-renamed-the-first.md)
- [A second slot kept what only it had heard](a-second-slot-kept-what-only-it-heard.md)
- [A second slot took a sensor's tag, and the first then split it](a-second-slot-took-a-sensors-tag.md)
- [A second step back blinded a pair](a-second-step-back-blinded-a-pair.md)
- [A sensor forgot its count after another kind of key](order-across-sessions.md)
- [A sensor that the directory lost passed its records to the next](lost-sensor-passes-on-its-records.md)
- [A sensor's new tags were forgotten if the directory was down](an-update-in-an-outage-was-forgotten.md)
- [A short absence copied all the history](a-short-absence-copied-all-history.md)
- [A shorter retention deleted a former hold without asking](a-former-hold-was-deleted-unasked.md)
- [A shorter retention deleted history without asking](a-shorter-retention-did-not-ask.md)
- [A shorter retention overlooked the late log](a-shorter-retention-overlooked-the-late-log.md)
- [A silent tier held up the cuts of a healthy one](a-silent-tier-held-up-a-healthy-one.md)
- [A site that was given up went on making the cuts](a-given-up-site-made-the-cuts.md)
- [A slew in an outage made an idle script's records `future`](a-slew-in-an-outage-made-a-scripts-records-future.md)
- [A slow cause just before a gateway is cut off](a-slow-cause-before-a-cut.md)
- [A slow change of class ended the gap of a relay whose gateway was away](a-slow-change-of-class-ended-a-gap.md)
- [A slow class stalled the cuts again and again](a-slow-class-stalled-the-cuts.md)
- [A slow clock made a new copy old](a-slow-clock-made-a-new-copy-old.md)
- [A slow clock won a takeover](a-slow-clock-won-a-takeover.md)
- [A slow configuration vouched for later values](a-slow-configuration-vouched-for-later-values.md)
- [A slow dataset that was made again needed `NAME@ID`](a-slower-namesake-needed-its-id.md)
- [A slow machine cut a backup early](a-slow-machine-cut-a-backup-early.md)
- [A slow relay's trip was misdated after a restart](a-slow-relays-trip-was-misdated-after-a-restart.md)
- [A slow restart made a whole backlog late](a-slow-restart-made-a-backlog-late.md)
- [A slow spool passed for a failed one](a-slow-spool-passed-for-a-failed-one.md)
- [A sorted log was stored an hour or a day off](a-sorted-log-was-an-hour-or-a-day-off.md)
- [A sound bundle failed after a second change of rate](a-sound-bundle-and-a-third-rate.md)
- [A span came back without its objects](a-span-came-back-without-its-objects.md)
- [A span that a restore lost stopped amendments](a-lost-span-stopped-amendments.md)
- [A span that came back was not uploaded again](a-returned-span-was-not-uploaded.md)
- [A span that one replica alone had was cut short, or missed by a backup](a-lone-span-was-partly-lost.md)
- [A spare joined before it saw that it was full](a-spare-joined-before-it-saw-that-it-was-full.md)
- [A spare of 0.6.0 deleted every rollup](an-old-spare-deleted-every-rollup.md)
- [A spool file vanished unreported](a-spool-file-vanished-unreported.md)
- [A spool's file and its marker vanished together](a-marker-and-a-file-vanished-together.md)
- [A spool's leftovers made new frames late](leftovers-made-new-frames-late.md)
- [A spooling writer saved a name's records under its former sensor](a-spooling-writer-kept-a-passed-name.md)
- [A stale catalogue denied a sensor](a-stale-catalogue-denied-a-sensor.md)
- [A stall in a step's burst made frames `future`](a-stall-in-a-steps-burst-made-frames-future.md)
- [A stall on one of two redundant networks gave samples false times](a-stalled-twin-network-gave-false-times.md)
- [A stalled backup lacked saved records](a-stalled-backup-lacked-saved-records.md)
- [A stalled disk and reads](a-stalled-disk-and-reads.md)
- [A standby compared values while its writer died](a-standby-compared-while-its-writer-died.md)
- [A standby dropped frames that repeat a time, and did not count them](a-standby-dropped-a-repeated-time.md)
- [A standby looked on while its writer's link was starved](a-standby-watched-a-starved-writer.md)
- [A standby never took over for a moved sensor](a-standby-overlooked-a-moved-sensor.md)
- [A standby that had just started took over too soon](a-restarted-standby-took-over-too-soon.md)
- [A standby that had lost a device took over at a short stall](a-deaf-standby-took-over-at-a-stall.md)
- [A standby took over before it heard its device](a-standby-took-over-before-it-heard.md)
- [A standby waited for a dead elder, though there was no stream to take over](a-standby-waited-for-a-dead-elder.md)
- [A standby with a wrong clock logged what its writer then saved](a-standby-with-a-wrong-clock-logged-early.md)
- [A starved pair stored records and told nobody](a-starved-pair-gave-no-verdicts.md)
- [A steadier standby took over, though it heard less](a-steadier-standby-heard-less.md)
- [A step back hid in the delay that it had swollen](a-step-back-hid-in-its-own-spread.md)
- [A step back of the machines stalled pictures](a-step-back-of-the-machines-stalled-pictures.md)
- [A step forward of the wall clock made waiting frames `future`](a-step-forward-made-waiting-frames-future.md)
- [A step in the console passed over records](console-step.md)
- [A step of every clock by over 2 s made frames late](a-step-of-seconds-made-frames-late.md)
- [A step of the clock misdated waiting samples and trips](a-step-misdated-waiting-samples.md)
- [A step of the machine's clock made every record late](a-step-of-the-machines-clock-made-every-record-late.md)
- [A stop lowered the lateness to nothing](a-stop-lowered-the-lateness.md)
- [A stop on a full disk passed for clean](a-stop-on-a-full-disk-seemed-clean.md)
- [A stopped gateway left no gap for its relays](a-stopped-gateway-left-no-gap.md)
- [A straggler of another count ended the wait for a gap](straggler-ended-the-wait-for-a-gap.md)
- [A stranded spool could not be read](a-stranded-spool-could-not-be-read.md)
- [A stream of events and one read select differently after a rename](a-stream-and-one-read-select-differently.md)
- [A stream's new name was ignored](a-streams-new-name-was-ignored.md)
- [A stuck group still cost the others](a-stuck-group-still-cost-the-others.md)
- [A substation's leap second was lost](a-substations-leap-second-was-lost.md)
- [A successor forgot a gap across sessions (fixed in part)](a-successor-forgot-a-gap-across-sessions.md)
- [A table in the stored order lost the sensor's own time](the-stored-order-lost-the-sensors-time.md)
- [A table of runs swapped channels](a-table-of-runs-swapped-channels.md)
- [A table without a channel's quality word made that channel good](a-table-without-a-quality-word-made-its-channel-good.md)
- [A tag stopped a healthy class while another was down](a-tag-stopped-a-healthy-class.md)
- [A tier that was down kept a full disk's log](a-down-tier-kept-a-full-disks-log.md)
- [A tier that was only a backup was never checked](a-tier-that-was-only-a-backup-was-never-checked.md)
- [A tier that was put back from a snapshot was trusted](a-tier-that-was-put-back-was-trusted.md)
- [A tier's outage outlasted itself on a restarted replica](a-tiers-outage-outlasted-a-restart.md)
- [A token of another dataset was taken for a record of this one](a-token-of-another-dataset.md)
- [A tracked clock's false time took the key of the true frame](a-tracked-clocks-false-time-took-a-true-key.md)
- [A tracked device's clock stepped back, and nothing noticed](a-devices-clock-stepped-back.md)
- [A tracked device's step forward was only worked off](a-devices-clock-stepped-forward.md)
- [A trailing peer never heard that a node had a new process](a-trailing-peer-never-heard-of-a-successor.md)
- [A trial restore that was dropped hid the held faults](a-dropped-trial-hid-the-held-faults.md)
- [A trigger could not be added while one class was down](a-trigger-could-not-be-added-in-an-outage.md)
- [A trigger lost its PMU when that changed its channels](a-trigger-lost-its-pmu.md)
- [A trigger lost its relay a second after following it](a-trigger-lost-its-relay.md)
- [A true frame passed for a repeat of its `future` twin](a-true-frame-passed-for-its-future-twin.md)
- [A trusted disk that was put back](a-trusted-disk-that-was-put-back.md)
- [A twin took another substation's sensor](a-twin-took-anothers-sensor.md)
- [A view that nobody else had](a-view-that-nobody-else-had.md)
- [A wait and a silent group](a-wait-and-a-silent-group.md)
- [A wait for a cause had no last resort](a-wait-for-a-cause-had-no-last-resort.md)
- [A whole last line was refused](a-whole-last-line-was-refused.md)
- [A wiped node was well for its first moments](a-wiped-node-was-well-at-first.md)
- [A write in another format got 200, and saved nothing](a-write-of-another-format-got-200.md)
- [A write on full disks exited 1](a-write-on-full-disks-exited-1.md)
- [A writer could make up its replicas' rows](rows-made-up-by-a-writer.md)
- [A writer forgot two kinds of rejection, and reads stalled](a-writer-forgot-its-rejections.md)
- [A writer of very many sensors stalled itself](a-writer-of-very-many-sensors-stalled-itself.md)
- [A writer stamped records by a clock that nobody had confirmed](stamps-from-an-unconfirmed-clock.md)
- [A writer that had ended kept its spool from the next](an-ended-writer-kept-its-spool.md)
- [A writer that sends each replica another batch](a-writer-that-sends-two-batches.md)
- [A writer that sent each replica another batch made their answers differ](running-sums.md)
- [A writer that waited for another's sensor held the frontier in the past](a-seal-crept-behind-a-rival.md)
- [A writer that was deaf to a tracked clock was never relieved](a-deaf-writer-of-tracked-clocks-stayed.md)
- [A writer was replaced by itself](a-writer-replaced-by-itself.md)
- [A writer whose clock was ahead saved what its standby had logged](a-writer-ahead-saved-what-its-standby-logged.md)
- [A writer's first record in its group's outage was late](a-first-record-in-an-outage-was-late.md)
- [A writer's first records of a sensor were late after an outage](a-first-record-in-an-outage.md)
- [Abandoned requests kept their places](abandoned-requests-kept-their-places.md)
- [After a move, a second writer logged what the first saved](two-slots-and-a-move.md)
- [After a restore, a gateway reported a kill that had not happened](a-restore-made-a-gateway-report-a-kill.md)
- [After a restore, a moved sensor's keys were sought in the old cluster's groups](moved-sensor-after-a-restore.md)
- [After a site's loss, `verify` failed until the site was drained](a-lost-sites-other-replicas-stayed.md)
- [Alarms went by one node's view](alarms-went-by-one-nodes-view.md)
- [Alerts and diagnoses named the wrong cause](alerts-named-the-wrong-cause.md)
- [An acked record missing from `late`](an-acked-record-missing-from-late.md)
- [An amendment doubled frames after a change of rate](an-amendment-doubled-frames-after-a-change-of-rate.md)
- [An amendment from a slow clock changed an old bundle](a-slow-clock-changed-an-old-bundle.md)
- [An amendment missed records that were corrected far](an-amendment-missed-corrected-records.md)
- [An amendment replaced a saved value](an-amendment-replaced-a-saved-value.md)
- [An amendment took what had expired for absent](an-amendment-took-expired-for-absent.md)
- [An amendment went to a name's later holder](an-amendment-went-to-a-names-later-holder.md)
- [An answer that pandas had saved lost the marks of its bad rows](a-saved-answer-lost-its-bad-rows.md)
- [An answer took another archive's facts](an-answer-took-another-archives-facts.md)
- [An automatic key was saved twice](an-automatic-key-saved-twice.md)
- [An earlier copy was never mended](an-earlier-copy-was-never-mended.md)
- [An early frame that came by TCP in a pause was saved](an-early-frame-in-a-pause-was-saved.md)
- [An effect of a conflict was saved](an-effect-of-a-conflict-was-saved.md)
- [An effect of a rejected cause held the frontier for good](an-effect-of-a-rejected-cause-held-the-frontier.md)
- [An effect waited for the tier, and every picture with it](an-effect-waited-for-the-tier.md)
- [An effect was rejected while its cause's writer waited for its claim](a-claim-was-held-up.md)
- [An empty mount point became the tier](an-empty-mount-point-became-the-tier.md)
- [An evicted object might never be read again](an-evicted-object-was-never-read-again.md)
- [An expired cause and a cut-off replica](an-expired-cause-and-a-cut-off-replica.md)
- [An expired credential kept a gateway from listening](an-expired-credential-kept-a-gateway-from-listening.md)
- [An expired key was logged as `late`, since its count seemed to have begun later](a-counts-first-record-was-skipped.md)
- [An expired key was saved again](an-expired-key-saved-again.md)
- [An export showed a trip before it came](an-export-showed-a-trip-early.md)
- [An idle client lost a cluster that had moved](an-idle-client-lost-a-cluster-that-moved.md)
- [An idle log's last write stayed in doubt for days](last-write-in-doubt-for-days.md)
- [An idle script's on-time record was late](an-idle-scripts-record-was-late.md)
- [An idle script's record was late after its sensor had moved](an-idle-scripts-moved-sensor-was-late.md)
- [An idle side stream kept a full disk full](an-idle-side-stream-kept-a-full-disk-full.md)
- [An import gave a relay a rate](an-import-gave-a-relay-a-rate.md)
- [An import took a lost group's id](an-import-took-a-lost-groups-id.md)
- [An import took the group id of a lost dataset](an-import-took-a-lost-datasets-id.md)
- [An index of the late log was uploaded before its children](late-index-was-uploaded-before-its-children.md)
- [An instant expired before it was ever stable](an-instant-expired-before-it-was-stable.md)
- [An interrupt skipped a report](an-interrupt-skipped-a-report.md)
- [An interrupted `close` lost its rejections](an-interrupted-close-lost-its-rejections.md)
- [An object that the server would not give stopped all eviction](an-object-that-the-server-withheld.md)
- [An old catalogue called a group lost](an-old-catalogue-called-a-group-lost.md)
- [An old disk revived a roster that had been given up](an-old-disk-revived-a-roster.md)
- [An old list of drained nodes made the directory wait](an-old-list-of-drained-nodes.md)
- [An old spool was judged by its own clock](an-old-spool-was-judged-by-its-own-clock.md)
- [An old spool's records went to other sensors](a-spool-of-another-life.md)
- [An old writer declared a sensor in the next dataset of that name](an-old-writer-reached-the-next-dataset.md)
- [An older untimed value won after a lift](an-older-untimed-value-won-after-a-lift.md)
- [An older value won over a newer one](an-older-value-won.md)
- [An outage of the tier shortened the seven days](an-outage-shortened-the-seven-days.md)
- [An outage stopped a backfill's caller, and the seal went on](an-outage-stopped-a-backfills-caller.md)
- [An overtaken effect was out of order after a backlog](a-backlog-did-not-wait-for-a-gap.md)
- [An unfit file stopped a running process](an-unfit-file-stopped-a-process.md)
- [An unmatched channel emptied a feed](an-unmatched-channel-emptied-a-feed.md)
- [An untimed effect that waited hid its sensor's newer record](waiting-untimed-effect-hid-a-newer-record.md)
- [An untimed record can be `unknown` among over 48 overlapping sessions](overlapping-sessions.md)
- [An untimed record under a hold was `unknown`, and lost](an-untimed-record-under-a-hold.md)
- [An unused factor zeroed every value](an-unused-factor-zeroed-every-value.md)
- [Another unit's scales came from the SCL file](another-units-scales-came-from-the-scl-file.md)
- [Another writer sealed past a first record in an outage](another-writer-sealed-past-a-first-record.md)
- [Backups and restores across releases lost data in silence](old-backups-and-restores-lost-data-in-silence.md)
- [Between sites, a standby took over at each hiccup](a-far-standby-took-over-at-each-hiccup.md)
- [Between sites, no standby replaced a live writer](between-sites-no-standby-replaced-a-live-writer.md)
- [Captures mixed or lost frames](captures-mixed-or-lost-frames.md)
- [Captures swapped two merging units](captures-swapped-two-merging-units.md)
- [Changed bundles verified, and a large sound one did not](changed-bundles-verified.md)
- [Closed streams piled up in the config](closed-streams-pile-up.md)
- [Commands that misread the cluster](commands-that-misread-the-cluster.md)
- [Commands that ran at once undid each other](commands-at-once-undid-each-other.md)
- [COMTRADE files did not name their sensor](comtrade-files-did-not-name-their-sensor.md)
- [Copies of the marker's rules had drifted](copies-of-the-markers-rules-had-drifted.md)
- [Copies shared a machine, or stayed in one rack](copies-shared-a-machine.md)
- [Damage that no copy could mend stopped the retention](damage-with-no-copy-stopped-the-retention.md)
- [Declaring a PMU's sensor again split it, or doubled its frames](declaring-a-pmu-again-split-its-sensor.md)
- [Degrees in another spelling got a plain mean](degrees-in-another-spelling-got-a-plain-mean.md)
- [Degrees were taken for radians, and a named STAT was not published](degrees-were-taken-for-radians.md)
- [Devices mixed on a shared port](devices-mixed-on-a-shared-port.md)
- [Doubt about a scale never reached a reader](doubt-never-reached-a-reader.md)
- [Dropped datasets used up a node for ever](dropped-datasets-used-up-a-node.md)
- [Each interface had its own notices](each-interface-had-its-own-notices.md)
- [Each of a pair heard one frame of a repeated time](each-of-a-pair-heard-one-frame-of-a-time.md)
- [Each restart kept one more file open](each-restart-kept-a-file-open.md)
- [Effects were rejected as a restarted group found the time](an-effect-was-rejected-as-its-group-found-the-time.md)
- [Effects were rejected for a cycle that only a gateway's own order made](a-false-cycle-across-sessions.md)
- [Errors of a spool's disk were ignored](errors-of-a-spools-disk-were-ignored.md)
- [Events at the edge of retention](events-at-the-edge-of-retention.md)
- [Events of a moved sensor](events-of-a-moved-sensor.md)
- [Every client waited for nodes that were switched off](clients-waited-for-nodes-that-were-switched-off.md)
- [Every later cut named a piece that was lost](a-cut-named-a-lost-piece.md)
- [Expired rejections of one session decided for another](a-rejection-shut-out-lower-sessions.md)
- [Expiry overtook `extent` and the console](expiry-overtook-extent-and-the-console.md)
- [Followed events depended on how the stream was cut](followed-events-depended-on-timing.md)
- [Following for days did not show the present](console-long-follow.md)
- [Four commands left half a change behind](commands-that-left-half-a-change.md)
- [Four limits, looked at again](what-no-node-can-know.md)
- [Four small faults of access and bad input](small-open-doors.md)
- [Fractions with no leading zeros were stored at wrong times](fractions-lacked-their-leading-zeros.md)
- [Frames in flight at a leap second were `future`](frames-in-flight-at-a-leap-second.md)
- [Frames off their rate's grid moved to later instants](frames-off-the-grid-were-moved.md)
- [Frames read by a later scale](frames-read-by-a-later-scale.md)
- [Frames that awaited a configuration died outside the span](held-frames-died-outside-the-span.md)
- [Frames that awaited a configuration held no seal](frames-that-awaited-a-configuration-held-no-seal.md)
- [Full disks made a waiting writer seem silent](full-disks-silenced-a-waiting-writer.md)
- [Gaps were joined by chance](gaps-were-joined-by-chance.md)
- [Half an import was restored as whole](half-an-import-restored.md)
- [Handed records overtook each other](handed-records-overtook-each-other.md)
- [Held frames of a run that outlived the next start were not sent](held-frames-of-an-overlapping-run.md)
- [Integers past a double](integers-past-a-double.md)
- [Large late records became unreadable](large-late-records.md)
- [Large records fill a disk](large-records-fill-a-disk.md)
- [Late records of a reused name](late-records-of-a-reused-name.md)
- [Line protocol was not InfluxDB's](line-protocol-was-not-influxdbs.md)
- [Live Sampled Values behind a queue got the wrong second](live-samples-behind-a-queue-got-the-wrong-second.md)
- [Losses that earlier runs left unexplained](losses-that-were-never-explained.md)
- [Lost labels changed stable pictures](lost-labels-changed-stable-pictures.md)
- [Many slow sensors swelled the index](slow-sensors-swell-the-index.md)
- [Memory stayed at its peak after a stall](memory-stayed-at-its-peak.md)
- [Misread values stayed unmarked in five ways](misread-values-stayed-unmarked.md)
- [Missing replicas looked healthy](missing-replicas-looked-healthy.md)
- [Moves that could not end, or should not have begun](moves-that-could-not-end.md)
- [Neither of a pair gave a verdict on a record that was logged](a-pair-gave-no-verdict-on-a-logged-record.md)
- [New records were `unknown` because a higher key had expired](unknown-though-nothing-expired.md)
- [No backup beside a stalled group (open if it has no majority)](no-backup-beside-a-stalled-group.md)
- [Notices left out the sensors that an expression names](a-notice-left-out-the-sensors-of-an-expression.md)
- [Of two late records with one key, the store kept the second](a-late-retry-passed-a-backlog.md)
- [Old firings filled a trigger again](old-firings-filled-a-trigger-again.md)
- [On-time records that a final picture has passed (open)](records-that-a-final-picture-has-passed.md)
- [One bad quality hid a whole record](one-bad-quality-hid-a-record.md)
- [One class that was down held up a whole trigger](one-class-held-up-a-whole-trigger.md)
- [One dataset stopped the backup of all](one-dataset-stopped-every-backup.md)
- [One early device kept a fast gateway's clock](one-early-device-outvoted-the-nodes.md)
- [One empty replica stopped a group whose picture was large](one-empty-replica-stopped-a-large-group.md)
- [One extra HTTP answer shifted all the rest](an-extra-http-answer.md)
- [One failing key of a tier hung a read, and stopped all eviction](one-key-of-a-tier-stopped-the-rest.md)
- [One frame under two keys](one-frame-under-two-keys.md)
- [One full node took the directory down](a-full-node-in-the-directory.md)
- [One full replica made term after term fail](a-full-replica-failed-every-term.md)
- [One full replica never applied a retention](full-replica-never-rejoined.md)
- [One GOOSE trip was stored as two](one-goose-trip-was-stored-as-two.md)
- [One guessed rate invented and hid gaps](one-guessed-rate-invented-and-hid-gaps.md)
- [One guest took every read of `serve`](one-guest-took-every-read.md)
- [One lost piece stopped the restore of other datasets](one-lost-piece-stopped-every-restore.md)
- [One machine counted as two hosts](one-machine-counted-as-two.md)
- [One node on a folder of another life took over its group](folder-of-another-life.md)
- [One of a pair with its clock behind gave frames other keys](a-pair-with-one-clock-behind.md)
- [One picture stopped every read of `serve`](one-picture-stopped-every-read.md)
- [One PMU's change dropped a whole concentrator](one-pmus-change-dropped-a-whole-concentrator.md)
- [One PMU's STAT hid the other PMUs of a table](one-pmus-stat-hid-the-others.md)
- [One replica's queued Wedges stalled its group for seconds](queued-wedges-raised-the-timeout.md)
- [One sensor stopped a trigger for all](one-sensor-stopped-a-trigger.md)
- [One sensor's return from NaN made a trigger skip a span](a-nan-made-a-trigger-skip.md)
- [One slow clock blamed a sound writer](one-slow-clock-blamed-a-writer.md)
- [One takeover hid a program's spool for ever](a-takeover-hid-a-programs-spool.md)
- [One URL and `serve`](one-url-and-serve.md)
- [One wide sensor made a range take gigabytes](one-wide-sensor-made-a-range-take-gigabytes.md)
- [One wrong clock postponed a rename](wrong-clock-postponed-a-rename.md)
- [Only 512 records could be overtaken](only-512-records-could-be-overtaken.md)
- [Open requests outlived their rights](open-requests-outlived-their-rights.md)
- [Prometheus got part of a span](prometheus-got-part-of-a-span.md)
- [Python aborted at its exit beside a subscriber](python-aborted-at-its-exit.md)
- [Python and new sensors](python-and-new-sensors.md)
- [Python and SQL left out a backlog in silence](python-and-sql-left-out-a-backlog-in-silence.md)
- [Python could not append many records of one wide sensor](a-wide-sensor-in-python.md)
- [Python hung after a fork](python-after-a-fork.md)
- [Python rounded integers beside a null](python-rounded-beside-a-null.md)
- [Python saved text with a NUL](python-saved-a-nul.md)
- [Python waited before a sensor's first record](python-waited-before-a-first-record.md)
- [Python was denied for another sensor](python-was-denied-for-another-sensor.md)
- [Rare seeds with faults of gateways (open)](rare-seeds-with-faults-of-gateways.md)
- [Reads behind a full link](reads-behind-a-full-link.md)
- [Records expired before their trigger had checked them](unchecked-records-expired.md)
- [Records expired without their rollups](records-expired-without-their-rollups.md)
- [Repeated glitches dragged a tracked clock's correction along](repeated-glitches-dragged-the-correction.md)
- [Replicas differed for good after a forced recovery](replica-returns-after-a-forced-recovery.md)
- [Replicas saved batches that they could not serve](batches-that-cannot-be-served.md)
- [Replicas stored a stamp that was far ahead](stamp-far-ahead-was-stored.md)
- [Restored rollups expired under the restore's hold](restored-rollups-expired.md)
- [Retiring a sensor stopped the wrong PMUs](retiring-a-sensor-stopped-the-wrong-pmus.md)
- [Revocations that were made together were lost](revocations-together-were-lost.md)
- [Rollups that were made during an upgrade differed for ever](rollups-of-an-upgrade-differed.md)
- [Rounded times doubled rows](rounded-times-doubled-rows.md)
- [Rows with true times were matched to a wrong clock](true-times-were-matched-to-a-wrong-clock.md)
- [Runs with a very old clock made the same keys](keys-of-an-old-clock.md)
- [Sampled Values that were held up got the next second](held-up-samples-got-the-next-second.md)
- [Samples got the wrong second](samples-got-the-wrong-second.md)
- [Series and streams lacked notices](series-and-streams-lacked-notices.md)
- [Services died with the reader of their log](services-died-with-their-logs-reader.md)
- [Short scripts ignored a move](short-scripts-ignored-a-move.md)
- [Slow clocks took a retired sensor out of pictures at once](slow-clocks-hid-a-retired-sensor.md)
- [Small requests and a server's memory](small-requests-and-a-servers-memory.md)
- [Some AWS config files sent a private tier to another server](a-private-tier-went-to-amazon.md)
- [Some of the directory's errors were not shown](the-directorys-errors-were-not-shown.md)
- [Spooled values were saved after newer ones](spooled-values-were-saved-after-newer-ones.md)
- [Spooled values with no time took the time of the restart](untimed-values-took-the-time-of-the-restart.md)
- [SQL called a new dataset lost](sql-called-a-new-dataset-lost.md)
- [SQL changed an instant](sql-changed-an-instant.md)
- [SQL's rows went by its columns](sqls-rows-went-by-its-columns.md)
- [Tables were misread without a word](tables-were-misread-without-a-word.md)
- [Tables were misread, with exit 0](tables-were-misread.md)
- [Tagging a relay froze it as good](tagging-a-relay-froze-it-as-good.md)
- [Terms waited for a replica that could not answer](terms-waited-for-a-replica-that-could-not-answer.md)
- [Tests that were marked `alone` were not](tests-that-were-not-alone.md)
- [The audit waited for the expiry of an instant that a hold kept](the-audit-awaited-an-instant-that-a-hold-kept.md)
- [The backup of 0.7.0 left out held rollups](a-backup-of-0-7-left-out-held-rollups.md)
- [The benchmark's own faults in long and overloaded runs](the-benchmark-under-overload.md)
- [The commands of 0.6.0 left parts out](an-older-command-left-parts-out.md)
- [The console drew stale phasors, and left five things unsaid](console-stale-phasors.md)
- [The console rounded large numbers](console-digits.md)
- [The console showed the wrong sensor, the wrong night, or no fault](the-console-showed-the-wrong-fault.md)
- [The console showed values under the wrong instant](console-instant-box.md)
- [The console took an unchecked answer for a whole one](console-unchecked-for-late.md)
- [The cuts never began again](the-cuts-never-began-again.md)
- [The directory seemed silent on starved cores](a-silent-directory-on-starved-cores.md)
- [The directory under a partial cut](the-directory-under-a-partial-cut.md)
- [The lost span was wrong when all the new cluster's clocks were](the-lost-span-beside-wrong-clocks.md)
- [The lost span went by a wrong clock](the-lost-span-by-a-wrong-clock.md)
- [The nearer gateway of a pair took over a tracked device](a-nearer-gateway-took-over-a-tracked-device.md)
- [The objects of rollups were never sampled](rollups-were-never-sampled.md)
- [The packaged gateway could not be given raw sockets](the-packaged-gateway-had-no-raw-sockets.md)
- [The picture's download lacked rows of the screen](console-picture-download.md)
- [The pictures that queued during a grace came last](queued-pictures-came-last.md)
- [The proof of a sound disk was destroyed too soon](proof-of-a-sound-disk-was-destroyed.md)
- [The records that a pushed-back caller had kept were late](a-pushed-back-callers-records-were-late.md)
- [The scrubber checked the kernel's cache, and lost its place](the-scrubber-checked-the-cache.md)
- [The scrubber skipped what was beneath a damaged index](the-scrubber-skipped-what-was-beneath-a-damaged-index.md)
- [The simulator blamed the product for four things that it did right](simulator-blamed-the-product-four-times.md)
- [The span of `extent` was expired](the-span-of-extent-was-expired.md)
- [The span of a kill began too late](the-lost-span-began-too-late.md)
- [The spools of callers lacked the rules of the gateway's](callers-spools-lacked-the-gateways-rules.md)
- [The tier's keepers stopped the backups of a cluster that had only moved](keepers-stopped-the-backups.md)
- [The time that a group had kept was not used](the-time-that-a-group-kept-was-not-used.md)
- [The two of a pair told their callers different things about one key](two-entries-for-one-key.md)
- [The wait for a CFG-3 made a new device's frames late](the-wait-for-a-cfg3-made-frames-late.md)
- [The wait for a new writer ended in the middle of its term](the-wait-for-a-new-writer-ended-in-its-term.md)
- [The wait for writers kept a group out for good](a-wait-for-writers-kept-a-group-out.md)
- [The wrong one of a pair took over](the-wrong-one-of-a-pair-took-over.md)
- [Three answers that misled](three-answers-that-misled.md)
- [Three checks were too weak](the-audit-excused-holds-that-were-not-joined.md)
- [Three commands tripped over a change beside them](commands-that-tripped.md)
- [Three failures that were the benchmark's own](three-failures-of-the-benchmark.md)
- [Three leads on values that changed nothing](the-other-leads-on-values.md)
- [Three more checks had been loosened](three-more-checks-had-been-loosened.md)
- [Three of the simulator's checks had been loosened](three-checks-had-been-loosened.md)
- [Three small misreports](three-small-misreports.md)
- [Three verdicts that a gateway's input cannot settle](three-verdicts-that-the-input-cannot-settle.md)
- [Three ways to get a leap second wrong](three-ways-to-miss-a-leap-second.md)
- [Times of day had the wrong day](times-of-day-had-the-wrong-day.md)
- [Two backlogs waited for each other's reminders](two-backlogs-wait-for-reminders.md)
- [Two columns had one heading](two-columns-had-one-heading.md)
- [Two fast rates in milliseconds gave false gaps](two-rounded-rates-gave-false-gaps.md)
- [Two files filled one gap twice](two-files-filled-one-gap-twice.md)
- [Two full disks kept out the retention that would free them](full-disks-wedged-the-terms.md)
- [Two imports stored rows twice](two-imports-stored-rows-twice.md)
- [Two kinds of group waited long for a third voter](two-groups-waited-long-for-a-third-voter.md)
- [Two networks brought a relay's old state back](two-networks-brought-an-old-state-back.md)
- [Two replacements lost a confirmed hold](two-replacements-lost-a-hold.md)
- [Two scripts led each other into a group that was too new](two-scripts-led-each-other-into-a-new-group.md)
- [Two slow nodes made a gateway's first frames `future`](slow-nodes-made-frames-future.md)
- [Two slow nodes outvoted a script that was starting](slow-nodes-outvoted-a-script.md)
- [Two stalls that a quicker CI found](two-stalls-that-a-quicker-ci-found.md)
- [Two system tests left something to chance](two-system-tests-left-something-to-chance.md)
- [Under overload, memory and logs grew without bound](overload-starved-the-workers.md)
- [Waiting for a missing cause took the cores that recovery needed](a-missing-cause-took-the-cores.md)
- [What an overload still does](what-an-overload-still-does.md)
- [What fuzzing spools, HTTP, backups and host lists found](what-the-last-fuzzers-found.md)
- [What the console left unsaid](what-the-console-left-unsaid.md)
- [With rollups, history that nobody had stopped the retention and the backups](unfetched-history-stopped-the-retention.md)
- [With rollups, one damaged block stopped the retention](a-damaged-block-stopped-the-retention.md)
- [Wrong clocks deleted history](wrong-clocks-deleted-history.md)
- [Wrong clocks sealed the future](wrong-clocks-sealed-the-future.md)
- [Zooming out past 1970 broke the console](console-ends-of-time.md)
