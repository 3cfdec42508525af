# Rare seeds with faults of gateways (open)

**Who found them.** The simulator. Five of the first 6,000 seeds of `sim --only gateways` failed. One is [a gap across sessions](a-successor-forgot-a-gap-across-sessions.md). All the others have a script with a buffer of 16 kB.

| Seeds | What broke | Cause |
|---|---|---|
| 2832, 2887, 3266 | P12 | The script waited out its dead predecessor's grace, and pushed its caller back. It then held its seal for [what that caller had kept](a-pushed-back-callers-records-were-late.md), which the checker does not excuse. All three pass if that wait of 100 ms is cut to 5. |
| 4152 | P10 | Inferred from the trace: a burst of the script's own late records filled its buffer. No storage was slow, so nothing held the seal for the next record, which its caller kept. |

**Why they are open.** A shorter hold makes a slow caller's records late (P10). A hold after any full buffer lets one script's late records stop every picture (P12). The checker was given no new excuse.

Seed 53 had broken P12 on an earlier commit. It passed before any of these changes, so it was not traced.
