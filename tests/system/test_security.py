"""Mutual TLS, through the commands. The unit tests cover each kind of message."""

from collections.abc import Callable
from pathlib import Path

import pytest
from harness import Cluster, Program

ROLES = ["reader", "writer", "admin"]
TRIP = '{"sensor": "relay-7", "values": {"tripped": 1}}\n'
DENIED = 6


@pytest.fixture
def cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    return make_cluster(groups=1, spares=1, tls=True)


def operations(csv: Path) -> dict[str, list[list[object]]]:
    """Commands, by the least role that may run them."""
    return {
        "reader": [["at", "now"], ["range", "now-1s", "now"], ["digest", "now"], ["verify", "now"],
                   ["summary", "now-1s", "now", "--points", 2], ["late"], ["sensors"], ["status"],
                   ["dataset", "list"], ["hold", "list"]],
        "writer": [["write"], ["import", csv, "--dataset", "event"]],
        "admin": [["dataset", "create", "other"], ["dataset", "set", "live", "--retention", "1h"],
                  ["hold", "add", "now-1s", "now", "--why", "fault"], ["hold", "drop", 1],
                  ["rebalance"], ["recover", "--trust-disks"], ["replace", 2]],
    }


@pytest.mark.parametrize("role", ROLES)
def test_a_role_may_run_its_own_commands_and_no_others(
        cluster: Cluster, tmp_path: Path, role: str) -> None:
    credential = tmp_path / "alice.pem"
    cluster.run("cert", "alice", "--role", role, "--out", credential)
    csv = tmp_path / "pmu.csv"
    csv.write_text("time,volts\n2020-01-01T00:00:00Z,230\n")
    for needed, commands in operations(csv).items():
        allowed = ROLES.index(role) >= ROLES.index(needed)
        for command in commands:
            cluster.run(*command, input=TRIP, env={"FREEZEFRAME_CERT": str(credential)},
                        expect=0 if allowed else DENIED)


def test_no_credential_or_a_foreign_one_is_denied(
        cluster: Cluster, make_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    foreign = make_cluster(groups=1, tls=True).dir / "certs" / "admin.pem"
    for credential in (foreign, tmp_path / "missing.pem", cluster.dir / "certs" / "ca.pem"):
        denied = cluster.run("at", "now", env={"FREEZEFRAME_CERT": str(credential)}, expect=DENIED)
        assert denied.stdout == ""
    without_tls = tmp_path / "plain.toml"
    without_tls.write_text(cluster.file.read_text().replace('certificates = "certs"', ""))
    assert "needs TLS" in cluster.run("at", "now", "--cluster", without_tls, expect=DENIED).stderr


def test_cert_refuses_names_that_would_mislead(cluster: Cluster) -> None:
    for arguments in (["ca", "--role", "admin"], ["../x", "--role", "reader"], ["alice"],
                      ["reader", "--role", "admin"], ["node-9"], ["node-0", "--role", "reader"]):
        cluster.run("cert", *arguments, expect=2)


def test_a_node_will_not_listen_beyond_loopback_unprotected(
        freezeframe: Program, tmp_path: Path) -> None:
    # The address is reserved for documentation, so binding it fails once that is allowed.
    text = 'id = "c"\n[[nodes]]\nid = 0\naddress = "192.0.2.1:7400"\n'
    file = tmp_path / "cluster.toml"
    node = ("node", "--cluster", file, "--id", 0, "--dir", tmp_path / "data")
    file.write_text(text)
    assert "insecure = true" in freezeframe.run(*node, expect=8).stderr
    file.write_text("insecure = true\n" + text)
    assert "cannot listen at 192.0.2.1:7400" in freezeframe.run(*node, expect=1).stderr
