"""The directory goes on while two of its three replicas are well."""

import time

from disks import fill
from usage import MakeCluster


def test_a_full_node_does_not_block_the_directory(make_cramped: MakeCluster) -> None:
    cluster = make_cramped({1: 200}, spares=1)
    cluster.down()  # The directory's writer is then chosen afresh.
    cluster.up()
    cluster("sensors", "first", "--add", "v")
    for _ in range(3):  # A program that keeps writing takes the ballast too.
        fill(cluster.data_dir(1), leaving=0)
        time.sleep(1.2)
    for number in range(40):  # Enough to need a new page of the directory's log.
        cluster("sensors", f"before-{number}", "--add", "v")

    for node in 0, 2:  # Whichever is the writer stalls for a second.
        with cluster.paused(node):
            time.sleep(1)
        time.sleep(1)
    time.sleep(5)

    cluster("sensors", "after", "--add", "v")
    cluster("replace", 1, "--no-wait")
