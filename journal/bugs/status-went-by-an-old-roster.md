# `status` went by an old roster

**How it showed.** Audit seed 913110. With the directory out, `status` called a group lost and advised `recover --trust-disks`, though only one disk had gone bad. It named a node that had left the group.

**Who found it.** The audit.

**Cause,** by reading that run's record. The group had finished a replacement that the directory had not logged. The leaver's empty folder counted as a second bad disk.

**Fix.** With no directory writer, a survey takes each group's roster from its best informed replica, and asks those nodes.

**Test.** `Diagnose.AGroupIsJudgedByItsOwnRosterWhileTheDirectoryIsDown`. On real processes, the promise check then made 0.4.0 say it, and this release not.

**Cost.** One more round of questions in that case.
