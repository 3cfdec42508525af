# A slow spool passed for a failed one

**Who found it.** An independent test of the clients.

**How it showed.** On a busy disk a gateway logged `spool_failed`, because a file "has been deleted". A clean stop could then count its waiting records as lost. No frame was seen to be lost.

**Cause.** The gateway removed a spent file while another thread was syncing it. The sync of a file with no name fails, as a node's must, and that put the other files of the same sync in doubt.

**Fix.** A file that is gone after its sync is passed over, like one that was gone before it.

**Not taken.** Putting the removal off until no sync runs. A slow disk is always syncing.

**Test.** `SpoolFile.ThatIsRemovedDuringItsSyncIsNoFailureOfTheDisk`.

**Cost.** None.
