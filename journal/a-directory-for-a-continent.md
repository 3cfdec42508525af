# A directory for a continent

**The problem.** Storage nodes stay level to 990, but the directory did not. A lost rack of 170 groups deposed one writer after another, the 4,097th client was shut out, one retag logged 74 kB beside 800 holds, and a gateway wrote its whole copy of the catalogue again for each edit.

The figures are from `benchmarks/directory_scale.py`, one run each, on three cores of a busy machine. "Before" is 0.8.0's directory, in the commit "List two stalls as known issues, and record the fleet's cost against 0.8.0".

| Change | Case | Before | After |
|---|---|---|---|
| One survey for all replacements, many rosters in an entry, and 48 looks at a group in a turn | The directory's CPU for a lost rack of 10, 33 and 100 groups | 0.27, 0.62 and 4.4 s | 0.30, 0.55 and 1.8 to 2.2 s |
| The list of groups goes only to a replica that lacks it | The idle writer sends, at 33, 100 and 160 groups | 49, 142 and 281 kB/s | 44, 82 and 117 kB/s |
| `lost_group` compares prefixes, and the two least frontiers are kept | Its CPU there | 1.8, 4.7 and 5.8% | 1.8, 3.9 and 5.4% |
| The limit follows the descriptors | Clients that are answered, of 10,000 | 4,092 | All, on 36% of a core |
| Packed entries | A retag logs, beside 0, 100 and 800 holds | 972, 9,951 and 74,354 bytes | 606, 644 and 844 |
| The copy is appended to | A gateway writes for a retag, at 10,000, 100,000 and a million sensors | 0.6, 6.4 and 65 MB | 334 bytes |
| Every replica replays the log | A failover there | 0.03, 0.08 and 1.22 s | 0.04, 0.02 and 0.14 s |

With 100 groups the 400 nodes fill those cores, and the groups were whole only after 12 to 16 s, against 20. A rack of 170 did not finish within a limit of 100 s for the whole run, and larger ones were not tried. `ALostRack` drives the reconciler alone through 150.
The index of names now splits one bucket for each name, so it has no rebuild. That was not timed.

## How to log a difference

| Option | Verdict |
|---|---|
| New kinds of edit, for a hold or one group's version | Applying them would be cheap too. But the audit, backups, restores, tiers and triggers all read whole heads, and a client of 0.8.0 must still get those, from any place in the log. |
| Leave superseded heads out of a page | It helps no client that keeps the log, which every gateway does, and the directory would have to decode each entry for each new client. |
| A difference from a fixed earlier entry | Any entry unpacks in one step, but the differences grow. By arithmetic that is 1.8 kB an edit at best with 800 holds. |
| **zstd, with the dataset's last entry as its prefix** | Chosen. Whoever unpacks gets the very bytes that it got before, so only the log, the client and two followers of the log changed. |

Only the last was built. A retag is two entries, and the replicated log's own headers are a large part of what is left.

Snapshots came later: see [clients that hold a part](clients-that-hold-a-part.md).
