"""Answers and commands that are still wrong. Each test asserts what would be right."""

import json

from harness import Cluster, eventually
from known_bugs import known_bug
from nodes import status
from usage import (EXPIRED, MakeCluster, Script, digests, import_text, nanos, now, record, save,
                   write)


@known_bug("a past gap vanishes after later outages", fails_at="== first")
def test_a_gap_outlasts_later_outages(trio: Cluster) -> None:
    names = [f"s{n}" for n in range(2500)]
    trio("sensors", *names, "--add", "v")

    def gaps(*span: str) -> str:
        return str(trio("gaps", *span, "--sensors", names[-1], "--json", "--wait", "60s").stdout)

    def write_and_die() -> str:
        script = Script(trio)
        for start in range(0, len(names), 100):
            for name in names[start:start + 100]:
                script.send(record(name, 1))
            stamp = str([script.answer() for _ in range(100)][-1]["stamp"])
        script.process.kill()
        eventually(lambda: gaps(stamp, "now"))
        return stamp

    span = write_and_die(), now()
    first = gaps(*span)
    write_and_die()
    write_and_die()
    assert gaps(*span) == first


@known_bug("of() is NaN between sensors that round their times differently", fails_at="[0] * 60")
def test_of_pairs_reports_that_are_a_microsecond_apart(trio: Cluster) -> None:
    for name, half in ("cut", 0), ("rounded", 30):
        text = "".join(f"{1700 * 10**12 + (n * 10**6 + half) // 60},{n}\n" for n in range(60))
        import_text(trio, f"{name}.csv", "time,v\n" + text, "--dataset", "event", "--rate", 60,
                    *([] if half else ["--keep-open"]))
    rows = trio("range", "@1", "now", "--dataset", "event", "--sensors", "cut", "--json",
                "--derive", 'd = v - of("rounded", v)').stdout.splitlines()
    assert [json.loads(row)["values"]["d"] for row in rows] == [0] * 60


@known_bug("rebalance --remove-groups undoes a drain of the same nodes", fails_at='"drained"')
def test_a_rebalance_leaves_a_drain_that_was_given_meanwhile(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=2)
    write(cluster, record("relay", 1))
    rebalance = cluster.spawn("rebalance", "--remove-groups", 1)
    eventually(lambda: "drain" in cluster("audit").stdout)
    cluster("drain", 3, 4, 5, expect=None)
    rebalance.wait()
    assert [node["state"] for node in status(cluster)["nodes"][3:]] == ["drained"] * 3


@known_bug("status sees no client's expiry without the register", fails_at="expires")
def test_status_tells_of_an_expiry_on_any_machine(make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, tls=True)
    cluster("cert", "north", "--role", "writer", "--days", 1, "--out", own := cluster.dir / "n.pem")
    (cluster.dir / "certs/issued.txt").unlink()
    Script(cluster, env=cluster.env | {"FREEZEFRAME_CERT": str(own)}).save("relay")
    assert "'north' expires" in cluster("status").stdout


@known_bug("extent leaves out a hold that was dropped but is still kept", fails_at='["first"]')
def test_an_extent_has_the_records_of_a_former_hold(trio: Cluster) -> None:
    first = save(trio, "relay", 1)
    trio("hold", "add", f"@{nanos(first) - 1}", first, "--why", "a trip")
    gone = save(trio, "relay", 2)
    trio("dataset", "set", "live", "--retention", "1s", "--yes")
    eventually(lambda: digests(trio, gone) == [EXPIRED] * 3)
    trio("dataset", "set", "live", "--retention", "forever")
    trio("hold", "drop", 1)
    assert trio.json("extent", "--json", "--wait", "60s")["first"] == first
