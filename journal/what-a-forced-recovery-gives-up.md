# What a forced recovery gives up

**The problem.** One replica was cut off for 2 s, the other two died, and the operator ran `recover --trust-disks`. 8,360 saved records were lost and 105 pictures changed. Nothing was marked, and `verify` passed.

**The rule** is I8 of [the protocol](../docs/protocol.md#lives-and-branches): the forced term's own config lists a span as given up, and the group refuses it for ever.

| Question | Options | Chosen, and why |
|---|---|---|
| What proves that nothing was lost? | The gateways' acks; two intact disks; nothing | Nearly nothing. Snapshots hold unacked records, and a finished script cannot be asked. One of two intact disks may be an old image. The model's `TWO_DISKS_ARE_PROOF` changes an answer. |
| Where does the span start? | What the survivors hold; what they know to be final | What is final. A term that they missed may have ended the stream sooner and opened another (`STARTS_AT_WHAT_IS_HELD`). After a restart the store's `settled` falls back to its base, which may be minutes old, so the report uses the log's notes of the frontier. An idle group wrote no such note, and now writes one every 10 s. |
| Is all that a survivor knows to be final kept? | Yes; only what its accepted config allows | Only that. The simulator found a replica that had promised a later term, and so caught up with a committed config without accepting it. The forced term was built on the older config, and dropped a stream whose records were beneath that replica's frontier. `Store::final_under` lowers the start for such batches. |
| How long does the operator's trust last? | Its whole lifetime; until the group has a verified majority | Until then. In 2 of 1,200 seeds a second failure came within the lifetime, and a second forced term began unasked. It was cut short, and left the group waiting with one disk on the new branch. |
| Where does it end? | Always at the recovery; at the last restart if a majority reports | At the restart where that is proven. The usual stall is a reset beside a dead node. Ending at the recovery would lose the whole wait for the operator, though the gateways have spooled all of it. A replica therefore now canvasses beside a verified peer that has lost the third, since the proof needs the roster to stand. |
| Where is the mark? | In the settings' `lost`; in a field of the config | The config. The directory replaces the settings whole, and revisions need a start of their own. |
| Is the span lost in every group? | Yes, as after a restore; only in the forced one | Only there. The other groups' answers are unchanged and cannot be got again. The cost is that an effect in another group may be read though its cause is lost. No snapshot in the span shows both groups. |
| What of a backlog in the span? | Leave the streams open; close them | Close them. Otherwise records would be `saved` where no read reaches them. Now `late` lists them. |
| What of later pictures? | Refuse them until every sensor has reported; name the sensors | Name them. One silent breaker would make every picture `lost` for months. The catalogue does not say which group lost a span, so the notice also names silent sensors of other groups. |
| An open archive? | Mark all of it; refuse | Refuse. It has no frontier, so the mark would cover everything, and waiting at least lets the third node return. |

**What it costs.** A recovery that in fact lost nothing now gives up a span too. In the stall after a reset that is the reboot plus 0.2 s. A read of all sensors is refused in the span of any group, and a subscriber ends there with `lost`.
After a restart the span starts up to 2 s before the stop, or 10 s in an idle group, even if the stop was clean. Revisions are then lost from the replica's base on, because its log has no note of the late frontier.

**With real processes,** in the case above, 249 of the 350 pictures that a subscriber had been given kept their answers, and the other 101 were `lost`.

**What is left.** An instant can still get two answers in three ways. Each has a rule for the cases that something shows, and a twin history for the rest: two histories in which everyone who must decide sees the same, and which need opposite decisions. The group is on nodes A, B and C, and C is the survivor.

| Way | The rule | The twins |
|---|---|---|
| A and B were only cut off, and go on answering. | `recover` refuses while any replica that it can ask, of any group, still hears one of them. | In one history C's whole site has burnt down, and in the other it is cut off and forced. A and B see the same silence, and must go on in the first, since losing one site of the copies is a promised fault. The operator sees the same whether A and B are dead or cut off. A lease would need a third party on neither side. A reader beside A and B that has heard nothing else cannot tell either. |
| The span ends too soon, since A and B had clocks that were ahead. | The span now also reaches the clocks and frontiers of the dataset's other groups. The clocks of C and the operator must agree within 10 s. | After the cut, A and B die in one history. In the other they reboot, with a client, at a time that is X ahead, seal up to it (C2), and die. Nothing of that reaches anyone else, and X has no bound. So the only span that is right in both never ends, which is to refuse every recovery. |
| A and B form the old group again with C, whose disk has forgotten the recovery. | I6: C asks the other nodes. | In one history all three lose power and come back. In the other C is forced onto D and E, and its machine is then put back from an image, with a cluster file from before D and E were added. A, B and C have the same bytes in both, and must go on in the first (P2). |

The third twin also holds if D and E are in the file, but were drained or switched off when the image was taken. There a wait is possible: let no disk excuse a node from its canvass. It was turned down. Every power cut would then need an operator in a cluster with two drained machines or cold spares, and what that operator does is to strike them from the file, which gives the twin above. A `backup` by release 0.8.0 leaves the mark out.

**Tests.** `model/given_up.pml`; `sim --lost-site`, whose checker takes back the batches that the new branch lacks and demands that every answer which they change is marked; `test_forced_recovery.py`; `AForcedTerm.*`.
