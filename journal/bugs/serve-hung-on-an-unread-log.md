# `serve` hung if nobody read its standard error

**Who found it.** A reading of the changelog against the promises.

**How it showed.** With TLS, every request waited for ever once the pipe was full.

**Cause.** Each request wrote its own line of the access log, with no limit on the wait.

**Fix.** One thread writes the lines. A request whose line is not written within 5 s is refused as `unavailable`.

**Not taken.** Dropping lines, or keeping them in memory, would let a read go unlogged.

**Test.** `test_unread_access_log.py`.

**Cost.** Each logged request is handed to that thread and back. While the log is blocked, refused requests are not logged.
