# Line protocol was not InfluxDB's

**Who found it.** An independent test of the inputs, which compared with InfluxDB 1.6 and read Telegraf's source.

| How it showed | Cause | Fix |
|---|---|---|
| Lines inside a string were stored as points: in a pipe always, and by HTTP after any mistake. | A line ended at the first line break. | `end_of_point` ends it for both. |
| A padded string or a counter of all ones lost its line's other values. | A value that cannot be stored was a mistake of syntax. | It is a refusal of that value. Trailing zeros are dropped. |
| A string in Latin-1 got 204, and read with sound letters missing. | Nothing checked it, and the decoder skips past a bad byte's successor. | It is refused. Stored ones show U+FFFD for each bad byte. |
| `\\plant` and `\plant` became one sensor. | A backslash escaped a backslash. | InfluxDB's rule. `status` names a series that has a sensor under the old one. |
| Telegraf dropped its batch from a busy server. | Its output for version 1 drops after any 4xx, and after the words "partial write" with any status. | 503, and other words. A missing dataset says "database not found", which it retries. |
| Times that Telegraf rounded up were `future`. | Nothing held them. | They wait until they are due. |
| 5,000 retired series took 36 s in each request. | Each was declared, and the refused request halved. | The catalogue refuses them. A limit of the dataset is asked about once. |
| A byte order mark went into a name. A `conflict` advised a new `seq`. | | |

**An open quote.** InfluxDB lets it swallow the rest of the body. The manual promises that a bad line costs no other, and a pipe has no end. So a quote counts as left open if none follows, or if the next one plainly opens another string. A pipe waits 2 s for that, counting only time in which it was ready to read. With no timer, one cut message would stop a bridge of numbers until 16 MiB had come. An independent test found that a first 5 s outlasted the manual's lateness, that a stop in that time dropped the lines behind the quote, and that a later `s=" OK"` seemed to close it. The quotes that follow on that line now settle the last.

**Cost.** A request with a rounded time takes up to a second. A tag can no longer end in a backslash.

**Tests.** `LineProtocol.*`, `Cutting.*` and the last five of `test_line_protocol.py`. Five cases of `ABadLineIsNamedAndCostsNoOther` moved to `ARefusedValueCostsNoOther`, which demands more of them.
