"""`status`, `replace`, `recover` and `rebalance`, on real processes and under load."""

import json
import signal
from collections.abc import Callable
from typing import Any

from harness import Cluster, eventually, pause_process
from nodes import settle
from steady_load import SteadyLoad
from test_forced_recovery import assert_kept_or_lost
from usage import agreed_digests

LONG = ("--wait", "60s")
MakeCluster = Callable[..., Cluster]


def status(cluster: Cluster) -> Any:
    return cluster.json("status", "--json")


def roster(group: Any) -> list[int]:
    return sorted(group["members"] + group["learners"])


def rosters(cluster: Cluster) -> list[list[int]]:
    """Of the groups of `live`, and then of the directory."""
    now = status(cluster)
    return [roster(group) for group in (*now["groups"], now["directory"])]


def held_by(cluster: Cluster, **wanted: object) -> Any:
    """Waits for a holder that has these fields."""
    def check() -> Any:
        holder = status(cluster)["held_by"]
        assert holder and {key: holder.get(key) for key in wanted} == wanted, holder
        return holder

    return eventually(check)


def save_in_each_group(cluster: Cluster) -> tuple[str, bytes]:
    for sensor in ("a", "b"):
        line = json.dumps({"sensor": sensor, "values": {"x": 1}})
        stamp = cluster.json("write", input=line)["stamp"]
    assert [each["group"] for each in cluster.json("sensors", "--json")["sensors"]] == [0, 1]
    return stamp, raw_picture(cluster, stamp)


def raw_picture(cluster: Cluster, at: str, *options: object) -> bytes:
    return bytes(cluster.run("at", at, "--format", "raw", *LONG, *options, text=False).stdout)


def take_picture(cluster: Cluster) -> tuple[str, bytes]:
    at = cluster.json("at", "now", "--json", *LONG)["at"]
    return at, raw_picture(cluster, at)


def test_status_of_a_healthy_cluster(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(spares=1)

    def check() -> Any:
        now = status(cluster)
        assert now["held_by"] is None
        assert [(g["id"], g["members"], g["learners"]) for g in now["groups"]] == [
            (0, [0, 1, 2], []), (1, [3, 4, 5], [])]
        assert [(n["id"], n["pid"], n["address"], n["state"]) for n in now["nodes"]] == [
            (n, cluster.pid(n), "%s:%d" % cluster.address(n), "member" if n < 6 else "spare")
            for n in cluster.nodes]
        return now

    now = eventually(check)
    assert now["frontier"] == min(group["frontier"] for group in now["groups"])
    cluster.run("at", now["frontier"], "--wait", "0")
    cluster.down()
    assert cluster.run("status", expect=5).stdout == ""


def test_status_shows_an_eviction_and_then_whom_the_group_waits_for(cluster: Cluster) -> None:
    before = status(cluster)["groups"][1]["epoch"]
    with cluster.paused(4):
        eventually(lambda: status(cluster)["groups"][1]["learners"] == [4])
        now = status(cluster)
        assert now["groups"][1]["epoch"] > before
        assert (now["nodes"][4]["state"], now["nodes"][4]["pid"]) == ("down", cluster.pid(4))
        with cluster.paused(5):
            assert "nodes 4 and 5" in held_by(cluster, group=1, kind="replica", nodes=[4, 5])["why"]
    eventually(lambda: status(cluster)["held_by"] is None)


def test_status_names_a_silent_gateway(cluster: Cluster) -> None:
    gateway = cluster.spawn("simulate", "--seconds", 600)
    eventually(lambda: cluster.json("at", "now", "--json", *LONG)["records"])

    def pause_and_ask() -> Any:
        cluster.run("at", "now", *LONG)
        pause_process(gateway.pid)
        try:
            cluster.run("at", "now", "--wait", "50ms", expect=3)
            holder = status(cluster)["held_by"]
        finally:
            gateway.send_signal(signal.SIGCONT)
        return holder and holder["kind"] == "gateway" and holder

    holder = eventually(pause_and_ask)
    assert holder["gateway"] in holder["why"]


def test_status_names_a_rejected_sensor_and_the_remedy(cluster: Cluster) -> None:
    record = {"sensor": "slow", "time": "2020-01-01T00:00:00Z", "values": {"x": 1}}
    cluster.run("write", input=json.dumps(record), expect=9)
    rejection, = eventually(lambda: status(cluster)["rejections"])
    assert (rejection["sensor"], rejection["status"], rejection["count"]) == ("slow", "late", 1)
    assert "set the sensor's clock" in rejection["error"]
    assert rejection["error"] in cluster.run("status").stdout
    assert cluster.json("sensors", "--json")["sensors"][0]["rejected"]["count"] == 1


def test_replace_under_load_takes_a_spare_of_the_same_rack(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(spares=3)
    cluster.run("dataset", "create", "other")
    quiet_stamp, quiet = save_in_each_group(cluster)
    with SteadyLoad(cluster, others=("a", "b")) as load:
        assert 0 in {s["group"] for s in cluster.json("sensors", "load-*", "--json")["sensors"]}
        stamp, before = take_picture(cluster)
        for node in (1, 0, 2):
            done = cluster.json("replace", node, "--json")
            assert {each["by"] for each in done["replaced"]} == {node + 6}
            cluster.kill(node)
            load.wait_for_progress()
    assert rosters(cluster) == [[6, 7, 8], [3, 4, 5], [6, 7, 8]]
    assert all(raw_picture(cluster, quiet_stamp, "--replica", n) == quiet for n in range(3))
    assert all(raw_picture(cluster, stamp, "--replica", n) == before for n in range(3))
    cluster.down()
    cluster.up()
    assert raw_picture(cluster, stamp) == before


def test_a_replica_that_stays_dead_is_replaced_unasked(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(spares=2)
    cluster.run("replace", "--after", "3s")
    quiet_stamp, quiet = save_in_each_group(cluster)
    with SteadyLoad(cluster, others=("a", "b")):
        cluster.run("sensors", "load-1*", "--move-to", 1)
        eventually(lambda: status(cluster)["nodes"][4]["stored_bytes"] > 50_000)
        stamp, before = take_picture(cluster)
        cluster.kill(0)
        cluster.kill(4)
        eventually(lambda: rosters(cluster) == [[1, 2, 6], [3, 5, 7], [1, 2, 6]])
    assert all(raw_picture(cluster, quiet_stamp, "--replica", n) == quiet for n in range(3))
    assert all(raw_picture(cluster, stamp, "--replica", n) == before for n in range(3))
    cluster.up()
    eventually(lambda: [status(cluster)["nodes"][n]["state"] for n in (0, 4)] == ["spare"] * 2)
    cluster.run("replace", 7, "--with", 4)
    assert raw_picture(cluster, stamp, "--replica", 1) == before


def test_replace_refuses_to_endanger_a_majority(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(spares=1)
    cluster("replace", "--after", "never")
    cluster.kill(4)
    assert "node 4 does not answer" in cluster.run("replace", 3, expect=8).stderr
    assert "already" in cluster.run("replace", 4, "--with", 5, expect=8).stderr
    cluster.kill(6)
    assert "no spare" in cluster.run("replace", 4, expect=8).stderr
    assert rosters(cluster)[1] == [3, 4, 5]


def restart_without(cluster: Cluster, *absent: int) -> None:
    cluster.down()
    for node in set(cluster.nodes) - set(absent):
        cluster.spawn("node", "--id", node, "--dir", cluster.data_dir(node))


def note_the_frontier(cluster: Cluster) -> tuple[str, str]:
    """Each replica writes down what is final along with its next batch, and a forced recovery gives
    up only what came after that. Gives the last stamp and its digest."""
    for sensor in ("a", "b"):
        line = json.dumps({"sensor": sensor, "values": {"x": 2}})
        last = cluster.json("write", input=line)["stamp"]
    cluster.run("verify", "now")
    return last, agreed_digests(cluster, last)[0]


def test_recover_says_what_it_risks_and_acts_only_when_told(cluster: Cluster) -> None:
    stamp, before = save_in_each_group(cluster)
    last, last_digest = note_the_frontier(cluster)
    assert "nothing was done" in cluster.run("recover", "--trust-disks").stdout
    restart_without(cluster, 1, 4)
    assert "--trust-disks" in held_by(cluster, group="directory", nodes=[1])["why"]
    assert "may lose" in cluster.run("recover", expect=8).stderr
    held_by(cluster, nodes=[1])
    done = cluster.run("recover", "--trust-disks", "--json")
    assert "Recovering group 1 of 'live' may lose every instant after" in done.stderr
    assert json.loads(done.stdout)["recovered"] == ["directory", 0, 1]
    audited = cluster.json("audit", "--json")["changes"]
    assert {each["subject"] for each in audited if each["what"] == "recovery"} == {
        "the directory", "group 0", "group 1"}
    assert raw_picture(cluster, stamp) == before
    cluster.run("at", "now", *LONG)
    for node in 1, 4:
        cluster.spawn("node", "--id", node, "--dir", cluster.data_dir(node))
    settle(cluster)
    assert_kept_or_lost(cluster, last, last_digest, json.loads(done.stdout)["lost"])


def test_one_disk_is_enough_if_the_operator_trusts_it(cluster: Cluster) -> None:
    stamp, before = save_in_each_group(cluster)
    assert raw_picture(cluster, stamp, "--replica", 0) == before
    last, last_digest = note_the_frontier(cluster)
    cluster.down()
    cluster.wipe(4)
    cluster.wipe(5)
    cluster.up()
    held_by(cluster, group=1, kind="lost", nodes=[4, 5])
    lost = cluster.json("recover", "--trust-disks", "--json")["lost"]
    assert all(raw_picture(cluster, stamp, "--replica", n) == before for n in range(3))
    assert_kept_or_lost(cluster, last, last_digest, lost)


def test_a_lost_group_is_named_and_a_new_dataset_goes_on(cluster: Cluster) -> None:
    stamp, _ = save_in_each_group(cluster)
    cluster.down()
    for node in (3, 4, 5):
        cluster.wipe(node)
    cluster.up()
    held_by(cluster, group=1, kind="lost", nodes=[3, 4, 5])
    assert cluster.run("at", stamp, expect=4).stdout == ""
    cluster.run("recover", "--trust-disks", expect=4)
    assert len(cluster.json("at", stamp, "--sensors", "a", "--json", *LONG)["records"]) == 1
    cluster.run("dataset", "create", "anew", "--groups", 2)
    cluster.run("write", "--dataset", "anew", input='{"sensor": "b", "values": {"x": 2}}')


def test_nodes_and_a_group_are_added_under_load(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1)
    watcher = cluster.spawn("watch", "--every", "200ms", "--json")  # It has the old map.
    with SteadyLoad(cluster) as load:
        stamp, before = take_picture(cluster)
        cluster.spares = 3
        cluster.up()
        assert len(cluster.json("rebalance", "--add-groups", 1, "--json")["moves"]) == 10
        eventually(lambda: status(cluster)["nodes"][3]["stored_bytes"] > 50_000)
        load.wait_for_progress()
        assert cluster.json("rebalance", "--json")["moves"] == []
    assert raw_picture(cluster, stamp) == before
    end = cluster.json("at", "now", "--json", *LONG)["at"]
    assert watcher.stdout
    for picture in map(json.loads, watcher.stdout):
        assert picture["records"] == cluster.json("at", picture["at"], "--json")["records"]
        if picture["at"] > end:
            break
    assert picture["at"] > end


def test_the_frontier_changes_to_a_majority_and_back_under_load(cluster: Cluster) -> None:
    with SteadyLoad(cluster) as load:
        stamp, before = take_picture(cluster)
        [new] = cluster.json("dataset", "list", "--json")["datasets"]
        assert new["frontier"] == "majority"
        for frontier in ("members", "majority", "members"):
            changed = cluster.json("dataset", "set", "live", "--frontier", frontier, "--json")
            assert changed["frontier"] == frontier
            cluster.pause(4)
            later, during = take_picture(cluster)
            cluster.resume(4)
            assert all(raw_picture(cluster, later, "--replica", n) == during for n in range(3))
        load.wait_for_progress()
        assert raw_picture(cluster, stamp) == before
    refused = cluster.run("dataset", "set", "live", "--frontier", "most", expect=2)
    assert "majority" in refused.stderr
