# A gateway's return was misdated if its group had been down too

**Who found it.** An independent test of [an earlier fix](a-stopped-gateway-left-no-gap.md), which brought the first case in.

**How it showed.** After a power cut of a whole site, a relay had a false gap if its gateway came back with no spool. It had none if the gateway's clock was slow, or if the gateway was one of a pair.

**Cause.** The group took the gateway's start from two fields that mean something else. The number of a run is its unconfirmed clock when it got a catalogue, and with no spool that is only after the outage. A pair's `hears_from` is not its start either, and says nothing until its clock is confirmed.

**Fix.** Each Open of a named gateway says when its sources began to listen, and how long ago that was. A replica takes the earlier of that instant and the one that the latest of the replicas' clocks gives, so a fast gateway or one slow node misleads nobody.
A gateway whose clock turns out to have been slow opens another stream before it seals, if that could have hidden a gap.

| Not taken | Why |
|---|---|
| Only the duration | An Open that waited in a paused node's queue would give a false gap. |
| Open no stream until the clock is confirmed | The frontier would not wait for the gateway meanwhile (P10). |
| Repeat the Open until the config shows the instant | A node of 0.7.0 would never show it. |
| Drop the margin of 2 s | A first record that was on its way would hide the whole gap before it. |

**Tests.** `AfterAnOutageOfBoth.*`, of which two cases fail without the second stream, and `test_relays_gaps.py`, of which the pair's power cut and the case with no spool failed.

**Cost.** 16 bytes in an Open, and one more term after a start with a slow clock. A gateway of 0.7.0 says nothing, and so leaves no such gap, as in that release.

**What is left.** The last 2 s are not listed. If a gateway listens through part of its group's outage and is then restarted, the gap includes that part, since the group never heard of it.
