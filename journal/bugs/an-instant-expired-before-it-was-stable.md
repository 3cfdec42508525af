# An instant expired before it was ever stable

**Who found it.** An independent test of the core.

**How it showed.** One group was down for longer than the retention. The others went on deleting, so instants went from `unstable` straight to `expired`, and their saved records could never be read.

**Cause.** A replica counted an instant's age from when its own group's frontier passed it.

**Fix.** The directory tells each replica the least frontier of the dataset's other groups, and an instant begins to age only once it is beneath that too (E1). A replica that has not been told lets no new instant age.

**Options.** A setting, as for triggers, would cost a term in every group at each step. A second count beside the stored one would start again at each restart, and hold back a retention of a month for a month.

**Cost.** History is kept a sixteenth of the retention longer, from 0.2 to 4 s, and the directory asks the groups of a dataset with a brief retention up to ten times a second.
While a group or the directory is down, what is newer than that outage neither expires nor is evicted to a tier. A disk that is nearly full still frees itself (E2).

**Tests.** `test_retention_in_outages.py`.
