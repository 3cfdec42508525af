# Abandoned requests kept their places

**How it showed.** In an independent test of the limits, 256 clients asked `serve` for an instant with a long `wait`, and left. Everyone else got 429 for a minute.

**Cause.** A request's thread waited for its read, and nothing could end that wait.

**Fix.** A request that finds no place first abandons the reads whose clients have gone (`web/read_turns.h`). Their waits fail at once (`client/abandonment.h`), so their threads and memory come back too. That happens only under pressure, since a client that has closed only its sending half looks the same.

**Cost.** One allocation for each blocking read.

**Test.** `test_reads_whose_clients_have_gone_keep_nobody_out`.
