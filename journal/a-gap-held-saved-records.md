# A gap held saved records (open)

**How it showed.** Three audits broke D15, each near a pause of every node. The independent promise check found the last two.

| Audit | What it saw |
|---|---|
| `--seed 625410 --seconds 60` | Records over 0.6 s into a gap. Their script had been killed. |
| `--seed 6107448 --power-loss --clocks-apart` | A stored record with no verdict, 687 ms into a gap. |
| `--seed 6107446` | A gap of 3.3 s with 580 saved records, up to 2.8 s into it. The script was paused for 0.455 s, and one group's disks were full. |

The last two also had `--period 0.025 --seconds 0 --without start_group_with_one_wrong_time`, and there all replicas agreed.

**Cause.** Not traced. A guess: an absence starts at a closed stream's last seal, which can trail the records that the stream saved.

**Test.** None but those audits, whose timing does not repeat.
