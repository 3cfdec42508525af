# A group with no writer stopped all triggers and cuts after an outage

**Who found it.** An independent test of the operator's tools.

**How it showed.** After a restore or a power cut, gateways saved records, but no trigger fired and the tier made no cut until somebody read. The dataset had a removed group, or an empty class.

**Cause.** A group takes its nodes' time after an outage only once a client bears it out (C2), or after ten times the outage. No writer talks to such a group, and the nodes' own readers are no witnesses.

**Fix.** The directory tells a group that awaits the time how far the dataset's other groups have sealed, plus the time since it heard that. A group that has heard no client takes this as its witness. The dataset has then made no instant stable in this group that it had not in another.

**Not taken.** Each gateway could show its clock to every group, but 400 gateways would dial 300 nodes each. No model has the witnesses, so the simulator checks this rule.

**What is left.** A frontier trails by the lateness, and the group waits ten times that, if it is over `max_skew`.

**Test.** `test_a_trigger_fires_after_a_power_cut`.

**Cost.** None.
