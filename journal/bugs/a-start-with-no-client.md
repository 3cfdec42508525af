# A restarted group with no client stands for ten times its outage

**How it showed.** Until 0.3.0 such a group went on after a minute at most. Since [the fix for wrong clocks](wrong-clocks-sealed-the-future.md) the simulator and four stories prompted it with `status`, so nothing showed that it ever goes on by itself.

**Who found it.** A review of the checks.

**Why the minute cannot come back.** Take an outage of a day with right clocks, and one of a second after which all three nodes boot a day ahead. With no client, every message and every disk is the same in both.
A rule that goes on after a minute in the first seals a day of the future in the second, and that cannot be taken back: the group refuses every record for a day. `start-with-no-client-takes-no-date` is that history, and 0.3.0 did just that.
Any fixed time has the same flaw. With a wait of ten times the outage, the harm is at most a tenth of the time for which nobody came and nobody set the clocks right.

**What the wait costs.** Nobody waits for it, since whoever reads, writes or asks for `status` ends it. History expires later, and the alert for a stalled frontier can fire.

**Fix.** The bound is now demanded with no prompt: by the story `start-with-no-client-outlasts-its-outage`, and by half of the simulator's runs, for every group that has ever had the time.

**A slow client.** For the same reason a gateway whose clock is slow, by less than the outage, holds a start for ten times its error, or until it is set right or stopped. It may be the only right clock there is.
