"""What a trigger has not checked does not expire, and no one sensor or class stops it."""

import re
from pathlib import Path

import pytest

from disks import MB, fill, make_room
from harness import Cluster, eventually
from triggering import add, await_firings, await_warning, listed, pulse
from usage import (EXPIRED, MakeCluster, Script, digest, nanos, now, place, record, rows, save,
                   write)


def keep_for(cluster: Cluster, retention: str, expect: int = 0) -> str:
    return str(cluster("dataset", "set", "live", "--retention", retention, "--yes",
                       expect=expect).stderr)


def outlive(cluster: Cluster) -> None:
    """Until all that is not held has expired."""
    instant = now(1)
    eventually(lambda: digest(cluster, instant) == EXPIRED)


def held(cluster: Cluster) -> list[str]:
    return [each["stamp"] for hold in listed(cluster)["holds"]
            for each in rows(cluster, "range", hold["from"], hold["to"])]


@pytest.mark.parametrize("where, more, channels", [
    ("p > 50", ["--derive", "p = v * v"], "v,p"),
    ("v > 5 and v < 99", [], "v.re,v.im"),
])
def test_a_sensor_that_does_not_fit_is_named_and_left_out_alone(
        trio: Cluster, where: str, more: list[str], channels: str) -> None:
    save(trio, "a", 0)
    add(trio, where, "0s", "0s", *more)
    write(trio, {"sensor": "odd", "values": dict.fromkeys(channels.split(","), 1)})
    await_firings(trio, [pulse(trio), pulse(trio, "b")])
    await_warning(trio, "'odd' is left out")


def test_one_sensors_channel_does_not_turn_a_product_into_a_glob(trio: Cluster) -> None:
    save(trio, "a", 0)
    add(trio, "v*v > 50")
    [odd] = write(trio, {"sensor": "odd", "values": {"v_to_v": 99}})
    await_firings(trio, [odd["stamp"], pulse(trio)])


def test_it_follows_the_sensor_that_it_refers_to_through_a_rename(trio: Cluster) -> None:
    write(trio, record("a", 0), record("ref", 1))
    add(trio, "v - of('ref', v) > 5", "0s", "0s", "--sensors", "a")
    trio("sensors", "ref", "--rename", "bus")
    stamps = []
    for _ in range(2):  # The second time, its logged progress is past the rename.
        trio.down()
        trio.up()
        stamps.append(pulse(trio))
        await_firings(trio, stamps)


def test_the_sensor_that_it_refers_to_need_not_fit(trio: Cluster) -> None:
    closing = {"sensor": "breaker", "values": {"closed": 1}}
    write(trio, record("a", 0), closing)
    add(trio, "v * of('breaker', closed) > 5")
    write(trio, closing)
    await_firings(trio, [pulse(trio)])


def test_each_record_is_judged_by_the_name_of_its_instant(trio: Cluster) -> None:
    save(trio, "in", 0)
    add(trio, "v > 5", "0s", "0s", "--sensors", "i*")
    stamps = [pulse(trio, "in")]
    for _ in range(5):
        trio("sensors", "in", "--rename", "out")
        pulse(trio, "out")
        trio("sensors", "out", "--rename", "in")
        stamps.append(pulse(trio, "in"))
    await_firings(trio, stamps)


def test_a_value_after_nothing_but_nan_fires_and_hides_no_other(trio: Cluster) -> None:
    keep_for(trio, "2s")
    trio("sensors", "relay", "--add", "v")
    write(trio, record("relay", None), record("a", 0))
    outlive(trio)
    add(trio)
    await_firings(trio, [each["stamp"] for each in write(trio, record("relay", 9), record("a", 9))])
    assert not listed(trio)["missed"]


def test_a_fault_outlasts_an_outage_of_the_directory_that_is_longer_than_the_retention(
        cluster: Cluster) -> None:
    for name in "beside-the-directory", "apart":
        cluster("dataset", "set", "live", "--class", name, "--lateness", "2ms")
    write(cluster, record("a", 0), args=["--class", "apart"])
    add(cluster, before="100ms")
    keep_for(cluster, "2s")
    script = Script(cluster)
    script.save("a", 0)
    for node in range(3):
        cluster.kill(node)
    stamp = script.save("a", 9)
    script.keep_saving(5, "a", value=0)
    cluster.up()
    await_firings(cluster, [stamp])
    outlive(cluster)
    assert stamp in held(cluster) and not listed(cluster)["missed"]


def test_the_start_of_its_span_waits_for_a_slow_class(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--class", "slow", "--lateness", "3500ms")
    save(trio, "a", 0)
    add(trio, before="3s")
    assert "trigger 'high'" in keep_for(trio, "3900ms", expect=2)
    keep_for(trio, "4s")
    stamp = pulse(trio)
    await_firings(trio, [stamp])
    outlive(trio)
    assert stamp in held(trio)


def test_a_full_disk_waits_briefly_and_the_missed_span_shows(make_cramped: MakeCluster) -> None:
    cluster = make_cramped({0: 400, 1: 400, 2: 400}, spares=3)
    cluster("rebalance", "--add-groups", 1)
    place(cluster, "a", 0)
    add(cluster)
    keep_for(cluster, "2s")
    script = Script(cluster)
    script.save("a", 0)
    for node in 3, 4, 5:
        cluster.kill(node)
    stamp = script.save("a", 9)
    script.save("a", 0)
    script.close()
    eventually(lambda: "it is held up" in cluster.log(0))
    for node in range(3):
        fill(cluster.data_dir(node), 110 * MB)
    for replica in range(3):
        eventually(lambda: cluster("at", stamp, "--sensors", "a", "--replica", replica,
                                   expect=None).returncode == 4, 120)
    for node in range(3):
        make_room(cluster.data_dir(node))
    cluster.up()
    await_firings(cluster, [pulse(cluster)])
    assert any(each["from"] < stamp <= each["to"] for each in listed(cluster)["missed"])
    assert "may have missed" in cluster("trigger", "list").stdout
    await_warning(cluster, "expired before it was checked")
    eventually(lambda: any("trigger_skipped" in cluster.log(node) for node in range(3)))
    cluster("trigger", "drop", "high")
    assert "missed" in cluster("audit").stdout


@pytest.mark.parametrize("where", ["v > 5", "v - of('ref', v) > 5", "v > 6 --with-late"])
def test_it_goes_on_past_the_span_that_a_restore_has_lost(make_cluster: MakeCluster, tmp_path: Path,
                                                          where: str) -> None:
    source, url = make_cluster(groups=1), f"file://{tmp_path}/tier"
    (tmp_path / "tier").mkdir()
    source("dataset", "set", "live", "--tier", url, "--max-skew", "5s")
    write(source, record("a", 0), record("ref", 1))
    where, *more = re.split(" (?=--)", where)
    add(source, where, "0s", "0s", *more)
    first = pulse(source)
    last = save(source, "a", 0)
    eventually(lambda: any(each["at"] >= last
                           for each in source.json("backup", "--list", url, "--json")["datasets"]))
    source.down()
    target = make_cluster(groups=1)
    target("restore", "--from", url)
    second = pulse(target)  # Within the skew, it has the very first stamp after the lost span.
    await_firings(target, [first, second])
    [lost] = listed(target)["missed"]
    assert lost["why"] == "lost in a restore"
    assert rows(target, "events", lost["to"], second, "--where", "v > 5")[0]["stamp"] == second


def test_a_new_node_finds_no_firing_again_that_a_full_trigger_had_passed(
        make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=1)
    save(cluster, "a", 0)
    add(cluster)
    script = Script(cluster)
    stamps = [script.save("a", value) for value in [9, 0] * 110][::2]
    await_firings(cluster, stamps[:100])
    eventually(lambda: nanos(listed(cluster)["checked_through"]) >= nanos(stamps[-1]))
    cluster("hold", "drop", 1)
    cluster("replace", 0)
    eventually(lambda: list(cluster.data_dir(3).glob("trigger-*-1")))
    await_firings(cluster, [*stamps[:100], script.save("a", 9)])


def test_it_goes_on_in_a_restored_backup(make_cluster: MakeCluster, tmp_path: Path) -> None:
    source = make_cluster(groups=1)
    save(source, "a", 0)
    add(source, before="100ms")
    keep_for(source, "5s")
    first = pulse(source)
    outlive(source)
    source("backup", "--to", tmp_path / "vault")
    source.down()
    target = make_cluster(groups=1)
    target("restore", "--from", tmp_path / "vault")
    await_firings(target, [first, pulse(target)])
    assert first in held(target)
    assert "expired" not in [each["why"] for each in listed(target)["missed"]]
