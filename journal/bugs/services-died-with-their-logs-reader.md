# Services died with the reader of their log

**How it showed.** `gateway FILE 2>&1 | logger` was killed by SIGPIPE at its next line once `logger` had ended. So were `serve` and `publish`.

**Cause.** Only nodes and collectors ignored the signal. With it ignored, `fmt::print` to a closed standard error throws.

**Fix.** `main` ignores it for every service, and prints errors by a call that does not throw. Under TLS `serve` still refuses what it cannot log, and `/healthz` now says so.

**Tests.** `test_log_reader_ends.py`, `test_unread_access_log.py`.
