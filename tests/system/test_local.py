"""`local`, `node` and `init`: starting and stopping real processes."""

import re
import socket
from collections.abc import Callable
from pathlib import Path

from harness import Cluster, Program, eventually, private_host
from steady_load import SteadyLoad

TRIP = '{"sensor": "relay-7", "values": {"tripped": 1}}\n'


def test_up_again_starts_only_the_nodes_that_are_not_running(cluster: Cluster) -> None:
    before = [cluster.pid(node) for node in cluster.nodes]
    cluster.kill(4)
    with cluster.paused(1):
        assert cluster.json("local", "up", "--dir", cluster.dir, "--json")["started"] == [4]
    assert [node for node in cluster.nodes if cluster.pid(node) != before[node]] == [4]


def test_down_stops_paused_nodes_too_and_keeps_the_data(cluster: Cluster) -> None:
    stamp = cluster.json("write", input=TRIP)["stamp"]
    picture = cluster.run("at", stamp, "--format", "raw", text=False).stdout
    cluster.pause(2)
    assert cluster.json("local", "down", "--dir", cluster.dir, "--json") == {"stopped": 6}
    assert cluster.json("local", "down", "--dir", cluster.dir, "--json") == {"stopped": 0}
    cluster.run("at", stamp, expect=5)
    cluster.host = private_host()
    cluster.up()
    assert cluster.run("at", stamp, "--format", "raw", text=False).stdout == picture


def test_a_port_that_is_taken_is_named_and_nothing_is_left_running(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path)
    with socket.create_server(cluster.address(3)):
        assert f"{cluster.host}:7403 is taken" in cluster.up(expect=1).stderr
    assert cluster.json("local", "down", "--dir", cluster.dir, "--json") == {"stopped": 0}


def test_a_running_cluster_is_not_moved(cluster: Cluster) -> None:
    refused = cluster.run("local", "up", "--dir", cluster.dir, "--port", 7500, expect=2)
    assert "local down" in refused.stderr


def test_a_data_directory_serves_one_node_only(cluster: Cluster) -> None:
    folder = cluster.data_dir(0)
    busy = cluster.run("node", "--id", 0, "--dir", folder, expect=8)
    assert f"in use by process {cluster.pid(0)}" in busy.stderr
    cluster.down()
    assert "holds the data of node 0" in cluster.run(
        "node", "--id", 1, "--dir", folder, expect=8).stderr
    assert "no node 6" in cluster.run("node", "--id", 6, "--dir", folder, expect=2).stderr


def test_nodes_are_added_under_load(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(groups=1)
    with SteadyLoad(cluster) as load:
        cluster.spares = 1
        cluster.up()
        cluster.run("replace", 1)
        eventually(lambda: 3 in cluster.json("status", "--json")["groups"][0]["members"])
        load.wait_for_progress()


def test_init_makes_a_cluster_with_tls_from_a_list_of_hosts(
        freezeframe: Program, tmp_path: Path) -> None:
    hosts = tmp_path / "hosts.txt"
    hosts.write_text("".join(f"{private_host()} rack-{n // 2}\n" for n in range(6)))
    freezeframe.env["FREEZEFRAME_CLUSTER"] = str(tmp_path / "etc" / "cluster.toml")
    nodes = freezeframe.json("init", hosts, "--json")["nodes"]
    assert len({node["rack"] for node in nodes[:3]}) == 3
    for node in nodes:
        freezeframe.spawn("node", "--id", node["id"], "--dir", tmp_path / str(node["id"]))
    assert freezeframe.json("init", hosts, "--create", "--spares", 3, "--json")["nodes"] == nodes
    stamp = freezeframe.json("write", input=TRIP)["stamp"]
    assert freezeframe.json("at", stamp, "--format", "json")["records"][0]["sensor"] == "relay-7"
    assert "will not turn it off" in freezeframe.run("init", hosts, "--insecure", expect=8).stderr


def test_init_names_a_bad_line_and_writes_nothing(freezeframe: Program, tmp_path: Path) -> None:
    hosts = tmp_path / "hosts.txt"
    hosts.write_text("127.0.0.1\n127.0.0.2:port\n")
    failed = freezeframe.run("init", hosts, "--cluster", tmp_path / "cluster.toml", expect=1)
    assert "hosts.txt:2:" in failed.stderr
    assert list(tmp_path.iterdir()) == [hosts]


def test_init_does_not_add_other_machines_to_a_local_cluster(
        cluster: Cluster, tmp_path: Path) -> None:
    hosts = tmp_path / "hosts.txt"
    hosts.write_text("a.invalid\nb.invalid\nc.invalid\n")
    before = cluster.file.read_text()
    assert "--cluster" in cluster("init", hosts, expect=8).stderr
    assert cluster.file.read_text() == before


def test_up_with_more_groups_says_how_to_use_them(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(groups=1)
    cluster.groups = 2
    assert "rebalance --add-groups 1" in cluster.up().stderr


def test_a_command_with_no_cluster_says_how_to_name_one(freezeframe: Program) -> None:
    assert "FREEZEFRAME_CLUSTER" in freezeframe("at", "now", expect=2).stderr


def test_status_says_that_the_nodes_are_of_another_cluster(
        cluster: Cluster, tmp_path: Path) -> None:
    other = tmp_path / "other.toml"
    other.write_text(re.sub('id = ".*"', 'id = "0000000000000001"', cluster.file.read_text()))
    assert "check the cluster file" in cluster("status", "--cluster", other, expect=5).stderr
