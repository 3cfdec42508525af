"""Each class has its own lateness, and a read of one waits for no other."""

import json
import signal
from pathlib import Path
from typing import Any

from gateways import MakeDevice, sensors, settings
from harness import Cluster, eventually
from site_gateway import Gateway
from usage import (MakeCluster, Script, digest, nanos, now, picture, record, records_stored, rows,
                   save, verdict)

QUICK, SLOW = ("--class", "default"), ("--class", "slow")


def set_slow(cluster: Cluster, lateness: str) -> None:
    cluster("dataset", "set", "live", *SLOW, "--lateness", lateness)


def shown(cluster: Cluster, instant: str, *args: object) -> dict[str, Any]:
    return {each["sensor"]: each["values"].get("v") for each in picture(cluster, instant, *args)}


def test_a_read_waits_only_for_its_classes(trio: Cluster) -> None:
    set_slow(trio, "1h")
    made = now()
    stamp = save(trio, "near", 1)
    assert shown(trio, stamp, *QUICK) == {"near": 1}
    assert verdict(trio, record("near", 9, time=made)) == "late"
    assert verdict(trio, record("far", 2, time=stamp), *SLOW) == "saved"
    assert "Class 'slow'" in trio("at", stamp, "--wait", 0, expect=3).stderr
    span = (made, stamp)
    assert [each["sensor"] for each in rows(trio, "range", *span, *QUICK)] == ["near"]
    assert [each["sensor"] for each in rows(trio, "summary", *span, *QUICK)] == ["near"]
    assert shown(trio, stamp, *QUICK, "--sensors", "*ar", "--with-late") == {"near": 1}
    assert records_stored(trio, stamp, *QUICK) == 1
    for read in (("events", *span), ("gaps", *span), ("late",), ("extent",), ("verify", stamp)):
        assert "far" not in json.dumps(rows(trio, *read, *QUICK))
    assert [(each["name"], each["lateness_ms"], each["sensors"])
            for each in trio.json("status", "--json")["classes"]] == [
        ("default", 2, 1), ("slow", 3_600_000, 1)]

    set_slow(trio, "2ms")
    assert shown(trio, stamp) == shown(trio, stamp, *QUICK, *SLOW) == {"near": 1, "far": 2}
    assert shown(trio, stamp, *SLOW) == {"far": 2}
    relative = ("at", stamp, "--sensors", "near", "--derive", 'd = v - of("far", v)', *QUICK)
    assert "add --class slow" in trio(*relative, expect=2).stderr
    trio(*relative, *SLOW)
    for command in (("at", stamp), ("write",), ("sensors",), ("sensors", "new", "--add", "v")):
        assert "no class 'absent'" in trio(*command, "--class", "absent", input="", expect=1).stderr


def test_a_change_of_class_changes_no_answer_and_outlives_a_restore(
        trio: Cluster, make_cluster: MakeCluster, tmp_path: Path) -> None:
    set_slow(trio, "50ms")
    script = Script(trio)
    stamps = [script.save("mover", 0)]
    for value, name in enumerate(("slow", "default"), 1):
        trio("sensors", "mover", "--move-to-class", name)
        eventually(lambda: shown(trio, script.save("mover", value), "--class", name))
        stamps.append(script.save("mover", value))
    script.close()

    def answers(cluster: Cluster) -> list[Any]:
        return [[shown(cluster, at, *read).get("mover") for read in (QUICK, SLOW, ())]
                for at in stamps]

    assert answers(trio) == [[0, None, 0], [None, 1, 1], [2, None, 2]]
    # A span goes by the classes at its end.
    for end, its_class, other in (stamps[1], SLOW, QUICK), (stamps[2], QUICK, SLOW):
        assert rows(trio, "range", "@1", end, *its_class) == rows(trio, "range", "@1", end)
        assert rows(trio, "range", "@1", end, *other) == []
    assert rows(trio, "extent", *QUICK)[0]["last"] == stamps[-1]
    for read in (("range", "--format", "csv"), ("export", "--bundle", tmp_path / "bundle")):
        assert "mover" in trio(*read, stamps[0], stamps[1], *SLOW, "--wait", "60s").stdout
    assert trio("audit").stdout.count("slow") == 3
    trio("backup", "--to", tmp_path / "vault")
    new = make_cluster(groups=1)
    new("restore", "--from", tmp_path / "vault")
    assert answers(new) == [[0, None, 0], [None, 1, 1], [2, None, 2]]
    assert digest(new, stamps[-1], *SLOW) == digest(trio, stamps[-1], *SLOW)
    assert verdict(new, record("far"), *SLOW) == "saved" and sensors(new)["far"]["class"] == "slow"


def test_a_sensor_with_no_writer_has_its_next_record_in_its_new_class(trio: Cluster) -> None:
    set_slow(trio, "10ms")
    trio("sensors", "breaker", "--add", "v", *SLOW)
    trio("sensors", "breaker", "--move-to-class", "default")
    assert shown(trio, save(trio, "breaker", 1), *QUICK) == {"breaker": 1}


def test_a_gateway_names_a_slow_device_and_lowers_the_lateness_once_it_has_moved(
        trio: Cluster, make_device: MakeDevice) -> None:
    def lateness_ms() -> float:
        return float(trio.json("status", "--json")["classes"][0]["lateness_ms"])

    device = make_device(delay=0.3)
    entry = f'devices = [{{ address = "{device.address}"%s }}]'
    gateway = Gateway(trio, entry % "")
    eventually(lambda: "belongs in a slower class" in gateway.log())
    assert lateness_ms() >= 600

    set_slow(trio, "10s")
    settings(trio, entry % ', class = "slow"', "site/gateway.toml")
    gateway.process.send_signal(signal.SIGHUP)
    eventually(lambda: lateness_ms() == 2)
    lowered = now()
    eventually(lambda: [each for each in picture(trio, "stable", *SLOW)
                        if nanos(each["stamp"]) > nanos(lowered)])
    assert shown(trio, "now", *QUICK) == {}


def test_a_removed_group_does_not_wait_out_the_lateness(cluster: Cluster) -> None:
    cluster("dataset", "set", "live", "--lateness", "1h")
    cluster("rebalance", "--remove-groups", 1)
    removed = nanos(now())
    eventually(lambda: nanos(cluster.json("status", "--json")["groups"][1]["frontier"] or "@0")
               > removed)
