# A limit on threads aborted nodes and `serve`

**How it showed.** An independent test of the limits gave a process no room for another thread. A node aborted as it raised an alarm, and `serve` aborted under a crowd. If `serve` only failed to open a dataset's gateway, every later write got 500 until a restart.

**Cause.** `std::thread` and `std::async` throw at the limit. About forty places started threads, three of them caught that, and most ran on a thread with nothing above it to catch it.

**Fix.** `runtime/threads.h` has the ways to start one.

| The thread is | With no room |
|---|---|
| Needed, as a loop's, a gateway's or a reader's is | The call that opens it fails as `unavailable`. A loop gets its thread as it is made, since only there can that be reported. |
| Only a way to work side by side | The caller does the work. |
| A worker's | The loop runs that lane's jobs between its turns, and tries again each time. Jobs that may wait for an object store wait for a thread. |
| A watcher's, a log's or a name's look-up | It is tried again later. A trigger shows that as its trouble meanwhile. |

**Cost.** None with room. Without, a node answers later, since upkeep runs on its live thread. `bench` and `simulate` still start threads directly.

**Test.** `AtTheLimitOfTasks.*`, which makes every start fail by asking for a stack that cannot be had.
