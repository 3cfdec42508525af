# A spool file vanished unreported

**How it showed.** A `*.spool` or `*.waiting` file that was emptied after a kill, cut exactly between two entries, or removed, took its
records with it. Nothing was counted, and the span covered only the last 200 ms.

**Who found it.** A developer.

**Cause.** The marker said up to when all was safe, but not in what. A shorter file that is well formed shows no damage of its own.

**Fix.** The marker lists each file with its synced size, and the instant from which its loss would matter. It outlives a clean stop
as `stopped` if any file does. A file is removed only after a marker without it has been written, and a takeover of a spool checks the list before it renames the files.

**Tests.** `Harmed.AFileThatShowsNoDamageOfItsOwnIsSpanned`, `Left.AFileThatWasSentIsNotMissedAfterAKill`,
`TakenUp.AWaitingFileThatIsEmptiedOrRemovedIsSpanned`.

**Cost.** The marker has a trailing list, which earlier releases pass over. Its changes are still not synced, so after a loss of power it may
list a file that was done with, and the span is then longer than it need be.

**What remains.** [A harmed marker](a-marker-and-a-file-vanished-together.md) is now noticed too. If the whole folder is removed, nothing is left to tell.
