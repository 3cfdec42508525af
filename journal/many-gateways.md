# Many gateways

**The problem.** A hundred gateways of ten PMUs in one group took 9 cores for 60,000 records a second, with a p99 of 133 ms. Four hundred never started.
Each picture cost each gateway two messages that asked for a seal, a batch to three replicas, and three acks. Each term sent each gateway a config with every stream.

| Step | 60 gateways on five busy cores: nodes' and gateways' cores, one run each |
|---|---|
| Sealing ahead, acks with one count, rows traded directly, and the benchmark's own reports every 50 ms | 1.40, 1.27 |
| Also one ack for three batches, and surveys and chores on longer timers | 1.00, 1.04 |

Before the first step, 30 gateways took 1.13 and 1.47 cores, and after it 0.80 and 0.73. The parts of each step were not measured alone.
On 32 cores, 400 gateways in four groups then started in under 4 s and had a p99 of 8.4 ms, on 15.3 cores where we wanted 8. A gateway still woke about 270 times a second, at over 50 µs each.

## Choices

| Question | Answer |
|---|---|
| Is `evenly_spaced` enough? | No. It promises half a period, so each report would still need two batches, and sealing further would break programs that keep it. `fixed_rates` is a second promise, and each sensor must also bear it out. |
| May the frontier pass the clock? | No. A new writer's floor would be in the future, and its first records late. The two oldest streams seal as before, which keeps the median lag at about 3 ms. |
| Who says that an epoch is in force? | The replica. Otherwise each eviction sends each writer three whole rows. |
| Should a writer get a trimmed config? | No. A dozen rules read other writers' streams. Configs are paced instead, and each writer gets only the latest. |

**The cost.** With `fixed_rates`, a prompt record that comes before its sensor's period is up is `late`. Acks take 19 ms at the median, and not 3.

## Whose promise it is

At first `gateway` set `fixed_rates` for all its devices. Then a frame off its device's period was `late` where 0.6.0 had saved it, though the user had promised nothing.
No watching of a sensor can make that safe, since the seal is sent before the first odd frame exists.

| Where the promise is made | |
|---|---|
| In each sensor's catalogue entry | A gateway can seal ahead only if all its sensors allow it, so this adds a stored field and no choice. `gateway` also writes those entries itself. |
| **In the gateway's file, off by default** | It is one line, and the same word as in the library. |

So by default a hundred gateways in a group cost what they did without sealing ahead. `bench` makes the promise for simulated sensors that keep it.

A sensor that such a gateway takes on is ready up to a period later, and only its records from then on count as on time, as in 0.6.0. A seal that was sent before the gateway knew of a device cannot be taken back.

## Under the simulator

`sim --many-writers` adds eight gateways with fixed rates, of which one in five makes no promise, and a ninth that starts late. Sensors now and then report early.
The first try took over 120 s for one seed. It was not stuck: the checker read the whole history at one turn in 16, and each writer adds both turns and history. At one in 256 a seed takes about a second.

| Found | Cause | Fix |
|---|---|---|
| A tier never made a cut, in about one seed of 30 | Gateways that open in a group's first term have side streams with a floor in 1823. An idle side stream seals only as far as it is asked to, and the tier asked for one mark at a time. It has nothing to do with sealing ahead. | The tier asks for the last mark beneath the frontier. |
| A script held the frontier for 100 ms | To let go of its sensors it opens a new stream, and starts with no config. Among many writers, a replica repeats a config only after 100 ms. | A new request to open gets the config at once. |
| By reading: the two oldest writers might be scripts | Once both had gone, the frontier could pass the clock. | Only gateways count. |

The models are unchanged, since a seal in them is any promise of its writer.

## What failed

With 400 in one group, the first try never started: each poll was answered with a copy of the config. Once that was paced it started in about 5 s, but most reads were refused, and acks took 400 ms.
We then found that long turns starved the acks, and that each shared ack was sent twice. We mended both, and did not run it again. Pictures behind the checkpoint, which copy and sort thousands of small batches, were the largest part of that profile.

For fifty readers we let a node's input gather for 0.75 ms (99778b00). At two groups it took 3.22 and 3.31 cores against 3.27 and 3.15, and the median rose by 0.7 ms, so we took it out.
