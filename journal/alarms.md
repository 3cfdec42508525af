# Alarms

A trigger kept a fault's records and told nobody. Routing, silences, escalation and pagers are a product of their own, and Alertmanager is one that a site with Prometheus already runs. So the store only decides when an alarm is raised and cleared, and posts that.

## Who posts

| Design | Verdict |
|---|---|
| Prometheus evaluates rules over [remote read](dashboards-through-prometheus.md) | It samples at its own interval, so it misses a short fault, and it does not go back over an outage. |
| The directory logs each notice, and its writer posts them | Each notice would stay in the directory's log for good, and none would go out while the directory has no writer. |
| Each of the three watchers posts every notice | Chosen, and the only one built. Alertmanager is made to merge the copies of redundant senders. |

The notices are a function of the final records, so the three agree. The trigger's logged progress already held the retention back. It now also means that some node has posted all before it, so an outage of Alertmanager needs no queue: the watcher stands still, and the records are the queue. That filled the disks, and [an outbox](bugs/alarms-went-by-one-nodes-view.md) has taken its place.

A node that comes back must not replay old notices, since Alertmanager would take an old clearing for the end of a newer alarm. Dropping them all is wrong too: the node may have repeated a raising after the others' clearing. So it posts nothing until it has reached the logged progress, and then each sensor's last notice.

An alarm between its two conditions cannot be told from any one picture. So a node saves its board, and reads on from there, where a plain trigger's watcher jumps to the others' progress. For the same reason an alarm has no scouts.

## Where the rule is kept

The rule is a JSON object in the place of the trigger's condition. Fields of their own in `Trigger` would be plainer, but that header is in nearly every source, and was being changed for the catalogue's size at the time. This way has one merit: a node that does not know of alarms fails to parse the condition, and says so, where it would skip unknown fields and notify nobody. `audit` shows the object as it is.

## Timings

Three nodes in memory, the writer and a receiver in Python shared four cores of a machine whose load average was about 50. The alarm had two plain thresholds and no duration. Each time runs from a record's stamp to the receiver's first copy of its notice.

| Case | Time |
|---|---|
| One sensor, 15 raisings and 15 clearings | A median of 59 ms, and at worst 105 ms. A watcher looks every 100 ms. |
| 10,000 sensors raised at once, twice | 0.58 and 0.62 s from the last record, for all |
| The same, cleared | 0.41 and 0.51 s |
