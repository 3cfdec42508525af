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

**The cost.** A prompt record that comes before its sensor's period is up is `late`. Acks take 19 ms at the median, and not 3.

## What failed

With 400 in one group, the first try never started: each poll was answered with a copy of the config. Once that was paced it started in about 5 s, but most reads were refused, and acks took 400 ms.
We then found that long turns starved the acks, and that each shared ack was sent twice. We mended both, and did not run it again. Pictures behind the checkpoint, which copy and sort thousands of small batches, were the largest part of that profile.

For fifty readers we let a node's input gather for 0.75 ms (99778b00). At two groups it took 3.22 and 3.31 cores against 3.27 and 3.15, and the median rose by 0.7 ms, so we took it out.
