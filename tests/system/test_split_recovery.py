"""A group whose writer has sent two replicas different batches, with no third to settle it."""

import contextlib
import time

import pytest
from harness import eventually
from nodes import kill_nodes, start_nodes
from usage import MakeCluster, agreed_digests, save
from wire import append, dial, open_stream, table


@pytest.mark.parametrize("wiped, restarted",
                         [(False, ()), (True, ()), (True, (0,)), (True, (0, 1))],
                         ids=["down", "empty", "one restarts", "both restart"])
def test_status_names_the_writer_and_a_recovery_chooses(
        make_cluster: MakeCluster, wiped: bool, restarted: tuple[int, ...]) -> None:
    cluster = make_cluster(groups=1, tls=True)
    save(cluster, "relay")
    eventually(lambda: cluster("verify", "now", expect=None).returncode == 0)
    with contextlib.ExitStack() as stack:
        lines = [stack.enter_context(dial(cluster, node, "writer")) for node in (0, 1)]
        stream = open_stream(lines, claims=[0], grace_s=30)
        cluster.wipe(2) if wiped else cluster.kill(2)
        stamp = max(stream.floor + 1, time.time_ns())
        for value, line in enumerate(lines):
            line.send(append(stream.id, 1, stamp, table(0, 1, stamp, value), stamp))
        eventually(lambda: "'a test' has sent the replicas of group 0 different batches"
                   in cluster("status").stdout)
    if wiped:
        kill_nodes(cluster, *restarted)
        start_nodes(cluster, *restarted, 2)
        eventually(lambda: cluster("recover", expect=None).returncode == 8)
    assert "different batches" in cluster("recover", expect=8).stderr
    assert "Recovered group 0" in cluster("recover", "--trust-disks", "--yes").stdout
    last = save(cluster, "relay")
    cluster.up()
    agreed_digests(cluster, last)
