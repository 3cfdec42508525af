# The scrubber skipped what was beneath a damaged index

**Who found it.** An independent test of the upkeep.

**How it showed.** A replica that had lost an index and its blocks got only the index back. `status` called the cluster sound, for up to a week.

**Cause.** A pass steps over an index that it cannot open, and nothing sent it back. Damage past the 64 places of the repair's queue was forgotten in the same way.

**Fix.** The scrubber notes the positions of each damaged file and of all beneath it, and looks at them again every few seconds until they are sound. It keeps positions, not names, because a merge may put other files there.

**Cost.** A file that stays damaged is read again every 3 s, within the scrubber's usual pace.

**Tests.** `Scrubbing.AllThatIsBeneathALostIndexIsMendedWithoutAnotherPass` and `Scrubbing.DamageThatFindsTheQueueFullIsNamedAgain`.
