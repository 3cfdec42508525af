"""A disk is put back from an image, though the operator has said that none ever is."""

import shutil

from harness import Cluster, eventually
from known_bugs import known_bug
from nodes import settle, start_nodes
from usage import digest, place, save


def put_a_disk_back(cluster: Cluster, group: int) -> tuple[str, str]:
    """Two replicas save a record, and lose power. Gives its instant and digest."""
    dead, restored, absent = range(3 * group, 3 * group + 3)
    cluster("replace", "--after", "never")
    cluster("dataset", "set", "live", "--after-power-loss", "trust")
    place(cluster, "relay", group)
    save(cluster, "relay")
    settle(cluster)
    with cluster.paused(restored):
        shutil.copytree(cluster.data_dir(restored), image := cluster.dir / "image")
    cluster.reset(absent)
    stamp = save(cluster, "relay", 2)
    answer = digest(cluster, stamp)
    # The directory hears of the group while it waits for this.
    cluster("hold", "add", stamp, stamp, "--why", "a trip")
    for node in dead, restored:
        cluster.reset(node)
    cluster.wipe(restored)
    image.rename(cluster.data_dir(restored))
    start_nodes(cluster, restored, absent)
    return stamp, answer


def test_the_group_waits_if_the_directory_has_seen_more(cluster: Cluster) -> None:
    stamp, answer = put_a_disk_back(cluster, 1)
    eventually(lambda: "so one is old" in cluster("status", expect=None).stdout)
    assert digest(cluster, stamp, wait="1s") in ("exit 3", "exit 5")
    start_nodes(cluster, 3)
    eventually(lambda: digest(cluster, stamp) == answer)


@known_bug("with every witness gone, an old disk passes for one that only lost power",
           fails_at="afterwards in")
def test_no_answer_changes_if_the_directory_is_put_back_too(trio: Cluster) -> None:
    stamp, answer = put_a_disk_back(trio, 0)
    afterwards = digest(trio, stamp, wait="10s")
    assert afterwards in (answer, "exit 3", "exit 5")
