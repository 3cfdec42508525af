# The simulator blamed the product for four things that it did right

**Who found it.** A sweep of 30,000 seeds. Each showed once. No draw or timing was changed, so a seed that passed runs as before.

| Seed | What it said | What was wrong | The check now |
|---|---|---|---|
| 13137 | An on-time record is late. | The simulated overload went on for 240 ms after "every fault ends", since its queued batches kept their delays. The gateway's request for a stream waited behind them. | A node counts as failing until it has read that queue. The 100 ms that follow are as before. |
| 11413 | An untimed record is late. | The manual says that a spooled record with no time goes by its time, if it turns up after a newer one is saved. The checker lacked that rule. | Such a record may be late only if a gateway of its sensor has since started on an old spool, and a record with a higher automatic key is saved at a later stamp. |
| 12609 | A newcomer never votes. | A stray copy of the operator's earlier cancellation came over 340 ms late, and ended the new replacement. The simulated operator did not notice. | The operator asks once more, and only if it had cancelled that node's joining. |
| `--unprompted` 10817 | A frontier never moves. | A group may wait ten times its outage. The check counted the outage to the end of the faults, but the group's first term came a second later (T8). | The outage ends when the groups have terms again. The 10 s of patience are shared between the two waits. |
