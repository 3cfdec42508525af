# A tier that was only a backup was never checked

**How it showed.** With `--local-retention forever`, which is the default, an object was cut short. A minute later it was still so, and `status` had no warning.
Every node was then killed. The restore succeeded, and reads of that block were `lost`, though three sound copies had stood beside the damage.

**Cause.** An object was read again only just before its file was evicted, or afterwards. Nothing looked at one whose file stayed.

**The fix.** The sample of one block in 10 s now goes over all blocks. If the replica has the file, it uploads it again, and looks at the next block in its next round.
An object that has lost its receipt is uploaded again too.

| Option | Why not |
|---|---|
| Check every object at a restore | It is too late to mend anything, and a restore's time would depend on the history's length. |
| Read all objects on a schedule | It would fetch the whole history again and again. |

**Cost.** A replica that evicts nothing now fetches one block in 10 s, as the others always did. It is still a sample, which starts at the oldest block after each restart, and a busy group makes blocks faster than that.
