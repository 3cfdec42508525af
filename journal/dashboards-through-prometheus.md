# Dashboards through Prometheus

A utility that tried the store could not drive its displays from it. A Grafana plugin would be a second product in another language, and PromQL of our own would be a large and inexact copy. Remote read is two small messages, and a stock Prometheus does the rest. Snappy, protozero and RE2 do the parsing. RE2 has the syntax of Prometheus's own patterns, and takes linear time.

## Thinning

A panel of a day has about 1,000 points, and one PMU channel has 2.6 million records in it. So a plain selector gets only the pictures at its steps. A function would be falsified by that, so it gets every record.

The request does not say where the steps lie. These ways were weighed, and only the last was built:

| Way | Why not |
|---|---|
| Windows of `summary`, or the last record of each multiple of the step | A panel that is not aligned would show another value than that of its instant. |
| Count back from the span's end | The end need not be on a step. |
| Count from the span's start plus the lookback | Chosen. The lookback is not sent, so the URL gives it if it is not the default. |

Prometheus 3 is said to ask for one millisecond less before the first step than 2 does, and the request does not tell the two apart. So each step reads two pictures, a millisecond apart. Only 2.42 was run.

**Thinning was the default at first, and is now asked for.** A subquery over an operator has the same hints as a plain selector, so it was thinned too, and missed peaks in silence. Unthinned, a long trend is refused with a reason, which is the safer failure.

A thinned sample has its step's time, and not its record's. A breaker that last changed a month ago then still shows, although Prometheus looks back only five minutes.

One case cannot be told from a plain selector: an operator inside a subquery hides the function around it. The manual lists it.

## Timings

An archive had an hour of 100 sensors at 30 a second, each with two float32 channels of noise. Three nodes in memory, `serve` and Prometheus 2.42 shared four cores of a machine whose load average was about 70. Each range query had 900 steps, and was timed through Prometheus three times.

| Query | Series | Samples read | Seconds |
|---|---|---|---|
| `hz` | 1 | Thinned | 0.98 (the first of all), 0.11, 0.11 |
| `hz` | 10 | Thinned | 0.20, 0.14, 0.13 |
| `hz` | 100 | Thinned | 0.52, 0.42, 0.43 |
| `max_over_time(hz[4s])` | 1 | 108,000 | 0.05, 0.06, 0.05 |
| The same | 10 | 1.1 million | 0.43, 0.41, 0.39 |
| The same | 50 | 5.4 million | 2.1, 2.1, 2.1 |
| The same | 100 | 10.8 million | Refused in 0.3 to 0.4 |
| `up`, which no sensor has | 0 | None | Under 0.01 |

`serve` peaked at 530 MB. For one series of an hour, pictures are slower than all the records. They win from a few series or a few hours on, and their cost does not grow with the span, so there is one rule and no choice between them.

Answers in streamed chunks would need no bound on their size, but Prometheus 2.42 does not ask for them.
