# Three commands tripped over a change beside them

**How it showed.** `replace` worked but exited 1 with "map::at" if a dataset was dropped meanwhile. A restore that a node's
death had interrupted could not be run again without that node, and `status` exited 5. `init --create` called a cluster with
a lost group ready.

**Cause.** `replace` looked its groups up in a later catalogue than it had listed them from. `restore` asked every node of
the half-made groups for its release, and `status` took a restore for a missing dataset. `init` looked only for a lost
directory.

**Fix.** `replace` and `rebalance --add-groups` allow for a group that has gone. `restore` asks and uses only running nodes,
and `status` warns of it. `init --create` ends with a survey, and exits 4 for a lost group. `local up` does not, since it is
how such a cluster's nodes are started for `recover`.

**Test.** `test_operator_commands.py`, and `test_a_restore_can_be_repeated_with_a_node_dead`.

**Cost.** None.
