# Writers with a spool, and line protocol

## The problem

Only `gateway` and C++ had a spool. A bridge from MQTT into `write` stored 59 values of 300 through a stall of 15 s, since `write` gave up after 10 s. Each HTTP request opened a gateway of its own, which took 130 to 190 ms with 51,000 sensors in the catalogue. No common agent could write at all.

## What kind of gateway

| Option | Why, or why not |
|---|---|
| A script with a spool | It would be a fourth policy, and one that the simulator has never run. A script also refuses waiting records whose names changed hands, which would break a promise already made. |
| A queue of lines on disk, in front of a script | It would take new sensors in an outage too. But it is a second spool, and its records would be late, since no stream would hold the frontier for them. |
| **A gateway with a slot** | The simulator already checks P10 and P11 for it. |

That gateway knew its sensors beforehand, and `write` does not. `adopts_on_arrival` makes up the two differences:

- The frontier waits during a registration, as it does for a script.
- Sensors that only the spool names are adopted. A gateway releases them after 5 s, and its seal then runs up to the clock with no lateness. An agent's next value, which may be minutes away and seconds old, would have been late.

## When the spool will do

`Gateway::sync` could return at the first sync of the spool, after about 200 ms. But a new stream or a busy machine often takes that long, and the caller would then never hear of a `conflict`. Waiting a second for each request would let an agent send only one batch a second through an outage. So the spool will do only once *some* record has waited a second: the first request of an outage pays that, and the rest do not.

## Line protocol

- **The key** is the timestamp itself, as an automatic key. So it needs no new rule: such keys promise no order, wait for no gap, and are looked up only if they do not rise.
- **A bad line** costs only itself. InfluxDB 2 refuses the whole body, but agents drop a batch that gets 400, so that would lose the good lines.
- **A rival writer** gives 503 and not 422, so that the agent keeps the values.
- **Speed.** A table finds a sensor by the bytes of its series and field as they were sent, so a usual line is neither unescaped nor sorted. `write --format line` goes through the slower path of JSON records, since it prints an answer for each line anyway.

A profile of `serve` then showed a fifth of its time in the HTTP library. It reads only as much as its buffer has room for, and a new buffer has 512 bytes. That was mended together with three smaller things: a series' fields are tried in their last order before they are hashed, a decimal of up to 15 digits is read in one pass, and the table of values is sized beforehand. Side by side on four cores each, the rate rose from 6.7 and 6.2 M values a second to 9.2 and 8.8. The four were not timed apart.

Frames that have no sensor yet still wait in files of their own (`src/devices/waiting_files.h`), and not in the spool.
