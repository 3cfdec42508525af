# Alarms went by one node's view

**Who found it.** An independent test of the alarms, with seven scripts.

| How it showed | Cause | Fix |
|---|---|---|
| A node that was cut off raised a cleared alarm again. | It repeated its board whether or not it could read. | It posts only in a turn in which it read further, or once the directory's writer has said that nobody is ahead. Otherwise it renews only the alerts that Alertmanager still has. |
| A pager's outage filled the disks, and a later sag was never posted. | The records were the queue. | An outbox, which is saved in the node's file. Checks and progress go on. |
| One silent Alertmanager delayed every alarm by 5 s a thousand. One that missed a clearing was never told. | One thread waited for all, and any one's answer counted. | Each has a thread and a place in the outbox. |
| An alarm that was dropped in an outage went on firing. | One try | The outbox outlives the trigger, for the lease. |
| Replacing the three nodes forgot an alarm between its two conditions. | Only their files had it. | Each note of progress has what is raised. |
| Catching up missed a sensor that was since retired, or a late fault of one since retagged. | Both went by the labels of the present, or of a long step's end. | Steps end at each change of labels. |
| The error for an untrusted certificate advised `AWS_CA_BUNDLE`. | The text was S3's. | It names the variable that counts. |

**What the fix broke.** An independent test of it found two things. A repeated clearing ended the alert of a sensor that had since got that name, so none is repeated beside a raising of its name. A node that restarted beside a dead Alertmanager replayed the raisings of its file to the sound one, so those now wait until it is level, and go only if they have not ended.

**Not taken.** Posting nothing at all without the directory: two dead nodes would then end every alert after 15 minutes. Finding what is raised by reading back: the raising may have expired. Asking Alertmanager what a new node should take as raised: it forgets at a restart.

**Cost.** A thread for each Alertmanager of each alarm. Up to 40 kB of each alarm in each change of the dataset's settings. `Trigger` and a note of progress have a trailing part each.

**Tests.** `OutboxTest.*`, `OwedNotices.*`, and six in `test_alarms.py`. `test_notices_wait_through_an_outage_and_restarts` now waits for a notice that it had asserted once the firing was listed, since a firing no longer waits for the post.
