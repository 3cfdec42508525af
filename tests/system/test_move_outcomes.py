"""A command that moves sensors sees the move through or says that it could not."""

import contextlib
import time

from harness import PATIENCE_S, Cluster
from nodes import paused
from usage import MakeCluster, Script, now, picture, record, save, verdict, write
from wire import dial, open_stream


def test_a_change_of_class_has_been_carried_out_when_its_command_succeeds(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--class", "slow", "--lateness", "50ms")
    script = Script(trio)
    for name in "slow", "default", "slow":
        script.save("wind")
        moving = trio.spawn("sensors", "wind", "--move-to-class", name)
        while moving.poll() is None:
            script.save("wind")
        assert moving.returncode == 0, moving.communicate()
        stamp = script.save("wind")
        assert [row["stamp"] for row in picture(trio, stamp, "--class", name)] == [stamp]


def add_stranded_sensor(cluster: Cluster) -> None:
    """Its group is on nodes 3 to 5, apart from the directory."""
    cluster("dataset", "create", "first")
    cluster("dataset", "create", "west")
    cluster("dataset", "set", "west", "--class", "slow", "--lateness", "50ms")
    cluster("sensors", "wind", "--add", "v", "--dataset", "west")


def test_it_waits_for_a_group_that_stalls(cluster: Cluster) -> None:
    cluster("dataset", "set", "live", "--class", "slow", "--lateness", "10m")  # On nodes 0 to 2.
    cluster("sensors", "wind", "--add", "v", "--class", "slow")
    time.sleep(1)
    taken = now()
    with paused(cluster, 4, 5):
        moving = cluster.spawn("sensors", "wind", "--move-to", 1)
        for _ in range(2):  # The command keeps no writer out meanwhile.
            time.sleep(0.25)
            assert verdict(cluster, record("wind", time=taken)) == "saved"
    assert moving.wait(PATIENCE_S) == 0, moving.communicate()
    assert picture(cluster, save(cluster, "wind"), "--class", "default")


def test_it_says_that_a_group_is_down(cluster: Cluster) -> None:
    add_stranded_sensor(cluster)
    with paused(cluster, 4, 5):
        done = cluster("sensors", "wind", "--move-to-class", "slow", "--dataset", "west", expect=5)
    assert "nothing was changed" in done.stderr and "does not answer" in done.stderr
    [answer] = write(cluster, record("wind"), args=["--dataset", "west", "--wait", "60s"])
    assert len(picture(cluster, answer["stamp"], "--dataset", "west", "--class", "default")) == 1


def test_more_sensors_than_one_script_moves_go_there_and_back(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--class", "slow", "--lateness", "50ms")
    records = [record(f"m/{n}") for n in range(5000)]
    write(trio, *records)
    for name in "slow", "default":
        trio("sensors", "m/*", "--move-to-class", name)
        assert {answer["status"] for answer in write(trio, *records)} == {"saved"}
        assert len(picture(trio, "now", "--class", name)) == len(records)


def add_slow_group(cluster: Cluster) -> str:
    """Adds group 3, and gives an instant that only group 2 still has room for."""
    cluster("dataset", "set", "live", "--class", "slow", "--lateness", "10m")
    cluster("sensors", "one", "two", "--add", "v", "--class", "slow")
    time.sleep(1)
    taken = now()
    time.sleep(1)
    cluster("rebalance", "--class", "slow", "--add-groups", 1)
    return taken


def test_a_new_sensor_is_not_put_in_a_group_that_is_too_new(cluster: Cluster) -> None:
    taken = add_slow_group(cluster)
    cluster("sensors", "one", "two", "--move-to", 2)
    assert verdict(cluster, record("new", time=taken), "--class", "slow") == "saved"


def test_two_scripts_do_not_lead_each_other_into_a_group_that_is_too_new(cluster: Cluster) -> None:
    taken = add_slow_group(cluster)
    cluster("sensors", "one", "two", "--move-to", 3)
    Script(cluster).save("one", time=taken)
    for _ in range(3):
        save(cluster, "two", time=taken)


def test_a_change_of_class_gives_an_idle_script_time_to_hear_of_it(
        make_cluster: MakeCluster) -> None:
    """The stream is like an idle script's, but no busy machine makes it lapse."""
    cluster = make_cluster(groups=1, tls=True)
    save(cluster, "relay")
    cluster("dataset", "set", "live", "--class", "slow", "--lateness", "50ms")
    with contextlib.ExitStack() as stack:
        open_stream([stack.enter_context(dial(cluster, node, "writer")) for node in range(3)],
                    grace_s=60)
        began = time.monotonic()
        cluster("sensors", "relay", "--move-to-class", "slow")
        assert time.monotonic() - began >= 1.5
