# A retry overtook its first attempt

**How it showed.** A script lost its link for a second. Meanwhile it was given 300 untimed records in order, and then the last 150 again. Those were saved, and the
first 150 were `out_of_order` for good. A retry with other values could also win over the first attempt. A tester found both.

**Cause.** A retry that is not found among the latest drafts takes the late lane, to be looked up. When the stream closed, the unacked records went back to the backlog, and
their keys were new again. The late lane's untimed records were then put in front of them, as is right for what a standby has kept, and its timed ones were judged beside them.

**Fix.** When a stream closes, all that the late lane has taken since the oldest unacked record came goes back to the backlog too, behind those.
And a script's late record does not pass others that are queued, nor, as a tester then found, a parcel that stays in the backlog for an untimed record.

**Tests.** `RetriesInACut.*`, `ARetryOfALateRecord.*`.

**Cost.** Late records that came during an outage which ended a stream may pass the door twice, and the seal waits for that.

**Considered.** Merging the two queues by arrival when the next stream opens. Parcels overlap in time, so that orders neither a standby's records nor retries surely.

A gateway with a slot had [a further way](a-late-retry-passed-a-backlog.md) to the same fault.
