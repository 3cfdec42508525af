# An unfit file stopped a running process

**Who found it.** An independent test of access.

**How it showed.** A half-copied credential made `serve` refuse writes. A key of 200,000 parts in the cluster file crashed every node.

**Cause.** Each new connection read the files afresh. The TOML library recurses once for each part of a key.

**Fix.** The program keeps the last sound cluster file and credential. Every TOML file is first scanned for a key of over 16 parts.

**Tests.** `test_an_unfit_file_stops_no_running_process`.

**Cost.** None.

**Not taken.** A limit on the dots of a line would refuse a long list of addresses, and nested tables would multiply it.
