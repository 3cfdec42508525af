# A far directory was never reached, and a silent one never asked again

**How it showed.** At a round trip of 400 ms, `gateway` logged `cluster_unreachable` for ever. And one that had started while the directory was out went on recording a sensor that was retired later.

**Who found it.** A tester found the first, and a reading of the code the second.

**Causes.** Each attempt dialled afresh and had one second. Past that, each refresh had 200 ms, and an answer that came later was dropped, so no gateway that far away ever heard of a move or a retirement.
After one refresh had failed, the part that admits devices gave every later one no time at all, and so it failed too.

**Fix.** A writer times the directory's answers, late ones too, and adds three round trips to each wait, up to 3 s. A gateway with a slot has two more seconds for its first answer.
Admission waits for the directory again as soon as the gateway has a newer catalogue than it.

A second tester then saw its stream closed 23 times a minute, as [a far script's](a-far-script-could-never-write.md) had been. A gateway's default grace is now at least two round trips too, up to a second.

**Tests.** `tests/system/test_slow_directory.py`, `FarGateway.*`.

**Cost.** With no node answering, `Gateway::open` with a slot fails after 3 s, and not 1 s. Reads keep their bounds, and get no allowance.
A gateway that is over 250 ms away holds the frontier longer when it dies.
