# A move that never happened

**How it showed.** A writer and one replica were cut off during a move, and the writer died. Two replicas then gave a gap of 8 s, and the third one of 0.1 s.

**Cause.** A replica noted a move when it appended the batch, and kept it when the batch was discarded. Recovery read it again from the log, and the next base kept it for good.
That was harmless while moves only told readers whom else to ask, but `gaps` goes by them.

**Fix.** A move is kept with its stream and batch. The set is rebuilt from the base and the batches that the index still has, whenever that loses any,
so a discard, a forgotten stream and a restart all go one way. A base takes only the moves of batches that are beneath it.

**Tests.** `test_a_move_that_was_never_delivered_ends_no_gap`, and `Moves` in the history's unit tests, which raises the base and restarts.

**Cost.** None; no format changed.

**Bases of earlier releases.** One may hold such a move, and nothing in it tells it from a real one. The sensor's last delivered move, which it also has,
does not: the next writer carries out the same move later. But a replica never forgets a real move. So at each start, and every ten minutes, one whose
base has moves asks its peers for theirs, and drops any that a peer lacks although it is past that instant (`src/node/move_check.cpp`). The test is `OldMoves`
in the directory's unit tests, which have real nodes. It costs two messages. If all three bases have the move, they agree, and it stays.
