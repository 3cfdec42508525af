# Copies shared a machine, or stayed in one rack

**How it showed.** Three machines with one rack label, and three nodes each, got one whole group each. Wiping one machine lost a third of the sensors.
Separately, a rack that was off for 45 s had its replicas made again in a second rack. They stayed there for good, and nothing said so.

**Cause.** The catalogue knew racks and not hosts. The directory's own roster was always nodes 0 to 2, and `live` could choose only among the first nodes.
A roster was judged once, when it was chosen.

**Fix.** `directory/topology.h` has the one ranking: the pairs of copies that share a host, and then those that share a rack. Sites would be one more entry in its list.
Every chooser of rosters uses it. `directory/spreading.h` moves one replica at a time, by the existing replacement, so the protocol and its models are unchanged.

| Question | Tried or weighed | Chosen |
|---|---|---|
| What is a host? | The boot id or the machine id would see through a second address. But cloned machines share them, which would silently turn spreading off, and so do loopback addresses that stand for machines. | The address that the node's name resolves to on its own machine. The node reports it, so an upgrade needs no command. A name that resolves to the usual loopback entry goes by the machine's name. |
| Hosts or racks first? | Racks first is the same while each host is in one rack. With a wrong label it would put two copies on one disk. | Hosts first. |
| No spare is free | A plan of several moves would have to outlive the directory's writer. | Single steps. A node doubles up, and the catalogue derives from its log which nodes did, so that only those are relieved. Relieving every shared node would have eaten the spares of a cluster whose dataset was made to share. |
| One node in a third rack | It would get every group of the cluster. | Up to four times the usual load for a rack, and no limit for a host. |
| A node that `replace` emptied | It is often the best place, so the directory would refill it just before the operator wipes it. Two such nodes would cost a group its majority. | The node remembers, in memory, that it stands aside. A restart clears that, and nothing is stored. |

**What went wrong on the way.**

- Asking every node all the time, in place of asking spares when one was wanted, removed a delay that had hidden a bug. Just after `replace --after` was shortened, the last long round counted as silence, and a healthy replica of the directory was replaced. A round now counts for no more than the present interval.
- A group added on one new machine borrowed two nodes of the same old group. That group could give only one of them up, so a new node stayed idle. Borrowed nodes now come from different groups.
- At first a dead node's group doubled up on a busy node as soon as the wrong-rack spare had its copy. That step now waits three times as long, so that the dead node can come back first.
- The simulator first drew hosts and racks independently. With a host in several racks, the greedy search for the best roster can miss a better spread over racks, though never over hosts: 3 seeds in 3,000. We left that, since such labels describe no real room, and the simulator now gives each host one rack.

**Tests.** `tests/unit/directory/spreading_test.cpp` has 2,000 random clusters, and swaps under restarts. Half the simulator's runs with a directory now have hosts and racks, and demand the spread at the end.
`tests/system/test_spreading.py` mends, under load, a cluster that 0.6.0 made, and then wipes a machine.

**Cost.** The directory's writer asks every node for its status every 2 s. A move copies a replica's whole history. Nine nodes on three hosts need six moves for their three groups.
`bench` means each group to share a machine, so its nodes each claim a host of their own, and have no racks.
