# A script sealed past the records that its caller had kept

**How it shows.** A script appends live readings and old rows in turn. In an outage its buffer fills, and a call is pushed back, while the caller keeps its on-time readings. In one run of six, some of those are then `late` (P10).
They are in the late log. 0.5.0 does the same.

**Who found it.** A tester, while trying to break [another fix](a-full-script-held-every-picture.md).

**Cause.** A script holds its seal only for the records that it has been given. If it has read them all before the caller hands on what it kept, the seal leaps to the present.

**What was tried.** Only the mends of two changes that had made it worse, that one and [a second](a-late-retry-passed-a-backlog.md).

**Fixed later,** by [holding the seal for a while](a-pushed-back-callers-records-were-late.md) after a caller was pushed back. A caller that is slower than that is still a known issue.

**Test.** `BackfillingScript.SavesAKeptRecordThoughItsInboxIsEmptiedFirst`.
