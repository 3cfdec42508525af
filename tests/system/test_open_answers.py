"""Answers and commands that are still wrong. Each test asserts what would be right."""

import json

from harness import Cluster, eventually
from known_bugs import known_bug
from nodes import status
from usage import MakeCluster, Script, import_text, record, write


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
