"""Datasets, sensors and holds, and the directory that keeps them."""

import json
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from harness import Cluster, eventually
from usage import HOLD_LEAD, shifted

LONG = ("--wait", "60s")


def save(cluster: Cluster, sensor: str, *options: str, **values: Any) -> str:
    line = json.dumps({"sensor": sensor, "values": values})
    return str(cluster.json("write", *options, input=line)["stamp"])


def sensors(cluster: Cluster, *args: object) -> dict[str, Any]:
    return {each["name"]: each for each in cluster.json("sensors", *args, "--json")["sensors"]}


def datasets(cluster: Cluster) -> dict[str, Any]:
    return {each["name"]: each for each in cluster.json("dataset", "list", "--json")["datasets"]}


def raw_picture(cluster: Cluster, at: str) -> bytes:
    return bytes(cluster.run("at", at, "--format", "raw", *LONG, text=False).stdout)


def test_datasets_are_apart_and_outlive_a_restart(cluster: Cluster) -> None:
    cluster.run("dataset", "create", "west", "--lateness", "30ms", "--retention", "90d")
    cluster.run("dataset", "set", "live", "--lateness", "5ms")
    save(cluster, "relay", tripped=0)
    stamp = save(cluster, "relay", "--dataset", "west", amps=7)
    cluster.down()
    cluster.up()
    settings = {name: (each["lateness"], each["retention"], each["groups"])
                for name, each in datasets(cluster).items()}
    assert settings == {"live": ("5ms", "forever", [0, 1]), "west": ("30ms", "90d", [2])}
    picture = cluster.json("at", stamp, "--dataset", "west", "--json", *LONG)
    assert [record["values"] for record in picture["records"]] == [{"amps": 7}]


def test_an_archive_is_unstable_until_it_is_finished(cluster: Cluster) -> None:
    cluster.run("dataset", "create", "event", "--archive")
    cluster.run("at", "@0", "--dataset", "event", "--wait", "0", expect=3)
    assert cluster.json("status", "--dataset", "event", "--json")["held_by"]["kind"] == "archive"
    for _ in range(2):
        assert cluster.json("dataset", "finish", "event", "--json")["state"] == "finished"
    cluster.run("at", "now+100d", "--dataset", "event", *LONG)
    cluster.run("sensors", "more", "--add", "x", "--dataset", "event", expect=8)


def test_the_cluster_option_outranks_the_environment(cluster: Cluster) -> None:
    for command in ("dataset create west", "dataset list", "hold list", "sensors", "status"):
        cluster.run(*command.split(), "--cluster", cluster.file,
                    env={"FREEZEFRAME_CLUSTER": "other"})


def test_mistakes_are_named(cluster: Cluster) -> None:
    cases = [
        (1, "exists already", "dataset create live"),
        (1, "the cluster has: live", "dataset set west --lateness 1ms"),
        (1, "the cluster has: live", "status --dataset west"),
        (2, "--lateness", "dataset set live --lateness soon"),
        (2, "from 0 to 1h", "dataset set live --lateness=-1ms"),
        (2, "give --lateness", "dataset set live"),
        (2, "an archive has no", "dataset create event --archive --retention 1d"),
        (8, "only an archive", "dataset finish live"),
        (2, "the types are", "sensors relay --add amps:complex"),
        (2, "name the sensors", "sensors --retire"),
        (2, "ends before", "hold add now now-1s --why fault"),
        (1, "no hold 9", "hold drop 9"),
        (1, "no replica", "replace 99"),
        (5, "three running spares", "rebalance --add-groups 1"),
    ]
    for code, words, command in cases:
        done = cluster.run(*command.split(), expect=code)
        assert words in done.stderr and done.stdout == "", command
    assert list(datasets(cluster)) == ["live"]


def test_sensors_are_added_renamed_and_retired_and_pictures_keep_their_bytes(
        cluster: Cluster) -> None:
    cluster.run("sensors", "north/relay", "--add", "tripped:bool,count:int64", "--tag", "bay=7")
    save(cluster, "south/meter", amps=1.5)
    stamp = save(cluster, "north/relay", tripped=True, count=2**62 + 1)
    before = raw_picture(cluster, stamp)
    for selection in ("--tag=bay=7", "n*"):
        assert list(sensors(cluster, selection)) == ["north/relay"]

    cluster.run("sensors", "north/relay", "--rename", "north/old")
    cluster.run("sensors", "south/*", "--retire")
    save(cluster, "north/relay", volts=3)
    line = '{"sensor": "south/meter", "values": {"amps": 2}}'
    assert "retired" in cluster.json("write", input=line, expect=9)["error"]
    assert [(name, each["id"], each["retired"]) for name, each in sensors(cluster).items()] == [
        ("north/old", 0, False), ("south/meter", 1, True), ("north/relay", 2, False)]
    assert raw_picture(cluster, stamp) == before
    old = cluster.json("at", stamp, "--sensors", "north/relay", "--json")["records"]
    assert old[0]["values"]["count"] == 2**62 + 1


def test_names_stay_text(cluster: Cluster) -> None:
    name = 'Zürich "7"\x1b[31m\x9b32m'
    cluster.run("sensors", name, "--add", "x")
    assert list(sensors(cluster)) == [name]
    shown = 'Zürich "7"\\x1b[31m\\u009b32m'
    assert shown in cluster.run("sensors").stdout
    cluster.run("dataset", "create", name)
    assert shown in cluster.run("dataset", "create", name, expect=1).stderr
    assert shown in cluster.run("status", name, expect=2).stderr


def test_writers_that_register_at_once_get_one_id_for_each_name(cluster: Cluster) -> None:
    def register(writer: int) -> dict[str, Any]:
        names = [f"s{n}" for n in range(250 * writer, 250 * writer + 500)]
        return sensors(cluster, *names, "--add", "a,b", "--rate", 1000)

    with ThreadPoolExecutor(8) as pool:
        told = list(pool.map(register, range(8)))
    final = sensors(cluster)
    assert sorted(each["id"] for each in final.values()) == list(range(2250))
    assert all(final[name] == each for answer in told for name, each in answer.items())


def test_changes_go_on_whichever_directory_node_is_lost(cluster: Cluster) -> None:
    for node in range(3):
        with cluster.paused(node):
            cluster.run("sensors", f"paused-{node}", "--add", "x")
        cluster.wipe(node)
        cluster.run("sensors", f"wiped-{node}", "--add", "x")
        cluster.up()
        eventually(lambda: cluster.json("status", "--json")["nodes"][node]["state"] == "member")
    assert [each["id"] for each in sensors(cluster).values()] == list(range(6))


def test_writing_and_reading_go_on_while_the_directory_is_down(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(groups=2)
    cluster.run("dataset", "create", "first")
    assert cluster.json("dataset", "create", "west", "--json")["groups"] == [3]
    assert cluster.json("status", "--dataset", "west", "--json")["groups"][0]["members"][0] >= 3
    save(cluster, "relay", "--dataset", "west", amps=1)
    eventually(lambda: len(cluster.json("status", "--json")["directory"]["members"]) == 3)
    cluster.kill(0)
    cluster.kill(1)
    stamp = save(cluster, "relay", "--dataset", "west", amps=2)
    picture = cluster.json("at", stamp, "--dataset", "west", "--json", *LONG)
    assert picture["records"][0]["values"] == {"amps": 2}
    status = cluster.json("status", "--dataset", "west", "--json")
    assert any("the directory is down" in warning for warning in status["warnings"])


@pytest.mark.parametrize("groups", [1, 2])
def test_a_lost_directory_is_not_made_again(
        make_cluster: Callable[..., Cluster], groups: int) -> None:
    cluster = make_cluster(groups=groups)
    stamp = save(cluster, "relay", amps=1)
    cluster.down()
    for node in range(3):
        cluster.wipe(node)
    assert "no node has its directory" in cluster.up(expect=4).stderr
    assert cluster.run("at", stamp, expect=4).stdout == ""
    assert cluster.json("status", "--json")["held_by"]["kind"] == "lost"
    (cluster.dir / "cluster.created").unlink()
    cluster.up(expect=0 if groups == 1 else 4)  # The second group's data still stands in the way.


def test_a_hold_keeps_an_event_past_retention(cluster: Cluster) -> None:
    def is_expired(at: str) -> bool:
        return cluster.run("at", at, expect=None).returncode == 4

    unheld = save(cluster, "relay", amps=1)
    cluster("at", shifted(unheld, 2 * HOLD_LEAD), *LONG)
    event = save(cluster, "relay", amps=2)
    before = raw_picture(cluster, event)
    hold = cluster.json("hold", "add", event, event, "--why", "line 7", "--json")
    assert cluster.json("hold", "list", "--json")["holds"] == [hold]
    load = cluster.spawn("simulate", "--seconds", 600)
    eventually(lambda: len(cluster.json("at", "now", "--json", *LONG)["records"]) > 1)
    later = save(cluster, "relay", amps=3)
    cluster.run("dataset", "set", "live", "--retention", "100ms", "--yes")
    eventually(lambda: save(cluster, "relay", amps=4) and is_expired(later) and is_expired(unheld))
    assert raw_picture(cluster, event) == before
    assert load.poll() is None

    cluster.run("hold", "add", later, later, "--why", "too late", expect=4)
    cluster.run("hold", "drop", hold["id"])
    assert cluster.json("hold", "list", "--json")["holds"] == []
    eventually(lambda: is_expired(event))
