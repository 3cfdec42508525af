# A backlog was saved with no seal, and filled tight disks for good

**How it showed.** `test_a_hold_and_a_retention_free_two_full_disks` failed once on a busy machine. The retention freed 100 MB, the disks filled again
within a second, and the frontier had moved by only 0.3 s. A retention frees nothing above the frontier, so the group stayed stuck.

**Cause.** A batch that is cut for its size carries no new seal, and it restarted the wait for the next regular one. Since a stream that is behind rests
between batches ([why](a-backlog-with-chains-never-drained.md)), a backlog could fill batch after batch with none ever due.

**Fix.** A batch that was cut for its size is followed by a seal at the end of that turn, if the seal can rise.

**Test.** `CatchingUpInFullBatches.TheFrontierKeepsUpWithWhatIsSaved`. Without the fix, the frontier stands until nearly the whole backlog is saved.

**Cost.** At most one more batch for every 2 MB of a backlog.

**Wrong guesses.** The full batches were taken for a deaf gateway's, since they held a quarter of a grace each. Then the guard on a reopened stream and
a pending term were suspected. A print of each cut showed that the seal could have risen, and did not.
