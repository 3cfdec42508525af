# One machine counted as two hosts

**Who found it.** A reading of the limits, which had it as a limit.

**How it showed.** A machine that was listed under two addresses got two copies of a group, and `status` said that the cluster survived the loss of any host.

**Cause.** A host was an address.

**Fix.** Each node tells its kernel's boot id and its network namespace. The directory, and `init`, give the nodes of one machine the host of the first of them.

**Options.** `/etc/machine-id` is the same on cloned machines, and a machine's least address may be a container bridge's, which all share. The boot id alone would make a rehearsal on one machine a single host,
so loopback addresses stay apart, and so do namespaces while the whole cluster has one kernel.

**Cost.** A few bytes in a node's status. Virtual machines on one server still look like separate hosts: nothing inside them shows otherwise. So `status` says what it assumes of hosts that have no rack label.

**Tests.** `test_machines_with_two_addresses.py` and `Machines.*`.
