# The last check of 0.7.0

The audit ran eleven times on 473e1807, one small change of scheduling before the release. Up to seven ran side by side, on three to twelve cores each. **Seven passed and four did not.** None found a saved record missing from an answer, or two answers that differ. None was run again, and no failure was mended.

| Seed | Form | Result |
|---|---|---|
| 170657199 | Whole, three times | Two passed. One broke P3: a range was `expired` inside a hold that had been confirmed. Two seconds earlier, a hold with a later start had been refused as expired, so we infer that the confirmation was false. |
| 170657199 | Short, three times | Two passed. One broke P10: 50,226 on-time records, over 1.5 s, were rejected while a gateway restarted in an outage with its clock 30 s slow. Not traced. |
| 597337992 | An upgrade from 0.6.0, with classes | A change of class did not show as complete in 90 s. The sensors' script was of 0.6.0, so [that fix](bugs/a-change-of-class-left-records-behind.md) is probably incomplete. |
| 6235683 | `--timed` | It broke P8. With no fault, the median was 10.5 to 11.6 ms and the p99 40 to 42. Not traced. |
| 400317149; 1208846367; 592247686 | Power loss; classes, triggers and rollups; a tier | Passed |
