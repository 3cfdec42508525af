# The console showed the wrong sensor, the wrong night, or no fault

| How it showed | Cause | Fix |
|---|---|---|
| A firing of a renamed sensor plotted nothing, or the sensor that now has its name. | Firings are listed by their names then, and the console reads by present names. | `/v1/firings?details=true` gives the present name. |
| Zooming out from a held firing blanked the plot. "All" dropped the fault and said "every record". | The window was one read. Its refusal was taken for expiry overtaking it, so the start retreated past the hold. | Each span of `/v1/extent` is read apart, and only the refused one retreats. The rest is grey. |
| From `23:59:50` to `00:00:10` showed the night before. | Both were taken on one date, and the window then kept its length. | The end is the next such time after the start. |

**Tests.** `test_console_review.py`.
