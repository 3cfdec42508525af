# A change of class left records behind

## A stale row, if 0.6.0 carried out the move

**How it showed.** The sensor's last record stayed in its old class's pictures for good.

**Cause.** Readers leave out a departed sensor's records up to its last stamp. The writer put that stamp in the move, and one of 0.6.0 did not.

| Option | Why not, or why |
|---|---|
| Replicas refuse a move with no mark | The old writer would lose its stream and try again for ever. |
| Hide the move from old writers' catalogues | It needs a second group for each sensor in the catalogue, and the move would wait for an upgrade. |
| Readers bound the stamp by the lateness | A seal may trail by any amount, so there is no bound. |
| Replicas read the stamp from the note's tail | **Chosen.** 0.6.0 already writes that tail, for the sensor's next writer. |

Only the last was built. Writers no longer mark anything. A restore may cut the tail back, so it first copies the stamp into the move.

**Cost.** The log now decodes a part of the note that was the gateway's own. Replicas of two releases hold the same move with and without the stamp, so they compare moves without it.

## A first record in the old class

**Cause.** A writer judged records as soon as it had taken the sensor on, and the move took a few more round trips.

**Fix.** A sensor that is taken on in a class that it is to leave is not ready until it has moved. The new group's seal stays beneath its waiting records. The wait ends at once if one of them is already beneath that seal, and after 2 s in any case.

**What failed.** The first version did this for pairs too. The simulator (seed 440080) found a takeover that then held a frontier for the other gateway's whole grace.

**What cannot be mended.** A record that is timed before the move is judged by the old class, because readers may have been told that this instant is final without it.

## Smaller ones

- The notice of gaps asks only the classes that are read, so it took the time in another class for a gap. A gap now ends where the sensor left.
- `of()` a sensor of a class that was not read gave NaN. Reading that class unasked would have made a quick read slow, so it is refused.
- Each group counts the retention from its own frontier. So a class that trails another by the retention shares no readable instant with it, and that setting is refused.
