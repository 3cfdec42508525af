# One copy, and verdicts in runs

**The problem.** A gateway's work on records was about 80 ns of `real-fleet`'s 1,100, and the aim was half of that. This follows [runs in the gateway](runs-in-the-gateway.md).

**The method.** Profiles are by `perf record` on the clock, of five groups on four cores, with chains and ranges scaled to those groups. Other cores ran compilers.

| ns a record | Before | After | How |
|---|---|---|---|
| Arranging and copying into the batch | 15.6 | 10.6 | Values go from the table straight to their places in the body. They were copied three times. |
| Verdicts | 5.7 | 1.7 | `on_saved` gets runs, read from the batch's heads. The table of columns is made only for `on_verdicts`. |
| Remembering acked verdicts | 6.9 | 5.5 | One view of the batch serves both, and a streak's sensor is mostly the next by index. |
