# Watching triggers

**The problem.** Keeping a fault's evidence took an admin who was awake before the retention ran out.

| Who watches | Outcome |
|---|---|
| Gateways | They see records before those are final, and only their own sensors. |
| A process of its own | One more thing to deploy and to watch, with a credential that may add holds. |
| The directory's writer alone | A successor must learn how far it had got. Logging that would grow the catalogue for ever. |
| All three of the directory's nodes | Chosen. Each keeps its place in a file of its own, and the directory drops firings that are not past the last that it logged. The catalogue grows only with firings. |

None but the last was built.

A trigger is a trailing field of its dataset's head, and firings are one of the edit that puts the head. A new kind of edit would have stopped every client of 0.6.0 from reading the catalogue.

**A trap.** A group with no ceiling takes a client's clock as a witness for its nodes' clocks. A reader inside a node would have borne out that node's own wrong clock, so it shows none, as a collector does.

**Cost.** An expression's records are read three times. A hold needs the directory, so an outage of that which outlasts the retention loses the span. Only a group that stopped expiring by itself could prevent that.

## Backlogs

A late record may be of any time, so its check goes by the logging stamp, as a feed's does. A second mark of progress would have needed its own place in the retention, in restores and in each note. Instead the watcher checks what was logged in a stretch before it checks that stretch's final records, so the one mark stands for both. The price is that a long backlog delays final firings.

The three watchers cut their stretches differently, so the directory tells their late firings apart by stamp, sensor and channel. It ignores a note from before the mark, or a slow watcher would bring back a hold that had been dropped.
