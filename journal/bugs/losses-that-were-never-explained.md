# Losses that earlier runs left unexplained

A review of the project's own records listed four. This is how far each has been followed.

| What was seen | What was done | Outcome |
|---|---|---|
| With 200 merging units, 41,600 of 10,560,000 samples were neither saved nor counted. That is 43 ms of each unit. | 50 units ran against release 0.7.0, once each way, and the interface's own count was compared with the gateway's totals. With the gateway started first, 0.6 ms of each unit was unaccounted for: 18 packets, probably the interface's own. With both started together, 37 ms were. | Very likely samples that came before the gateway had opened its ring. It never heard them. |
| An overloaded run lacked 7,310 final records. | Not reproduced. Its settings were not recorded. Under overload, [a standby could make on-time records late](a-standby-took-over-before-it-heard.md), but nothing shows that the run had a pair. | Open |
| A record that came 250 ms before a kill had no verdict, on a starved host. | Only read. The 200 ms assume that the gateway gets a core, and a starved one can be any distance behind. The span that it reports goes by what it has written, and not by that bound. | Not reproduced |
| 124,587 records of a starved pair had no verdict. | [An earlier entry](a-starved-pair-gave-no-verdicts.md) has two causes, with tests. The run was not repeated. | Probably mended |

## A pair that restarts in an outage

Both gateways of a pair were restarted in turn, in each of four outages, with one PMU. Of about 2,000 frames in each of three runs, none was lost. But 160 were `late` on release 0.7.0, and 168 and 272 since.
Each gateway lacks the frames of its own restart, and only one of them can write. To save both sets, the standby would have to hand its backlog to the writer before that seals. That is not built, and `PairThatIsRestartedInAnOutage` is expected to fail.
