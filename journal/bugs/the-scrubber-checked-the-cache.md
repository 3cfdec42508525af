# The scrubber checked the kernel's cache, and lost its place

**How it showed.** With the files cached, the scrubber checked 31.6 MB/s and read nothing from the disk. After each restart it began again at the oldest file, so a node that restarted often never checked its newer history.

**Fix.** It reads with `O_DIRECT`. It checks each new file once, and its passes go from new to old. Its place is in the file `scrub`. On finding damage it drops the cached copy, or the next start would find the log sound and the scrubber would fail it again.

| Choice | Why not the other |
|---|---|
| Direct reads | Dropping each file from the cache first would evict the newest history, which is read most. That remains the fallback. |
| One step in four is the pass's | With new files always first, a group that writes over 32 MB/s would never have its old files checked. |
| `scrub` is not synced | A sync of another file holds up the log's, and losing the place costs only a fresh pass. |

**Tests.** `Scrubbing.*`.
