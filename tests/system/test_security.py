"""Mutual TLS, through the commands. The unit tests cover each kind of message."""

import json
import os
import shutil
import ssl
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import PROGRAM, Cluster, Program, eventually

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


def serial_of(cluster: Cluster, name: str) -> str:
    listed = cluster.json("cert", "--list", "--json")["credentials"]
    return str([each["serial"] for each in listed if each["name"] == name][-1])


def test_a_leaked_key_is_refused_and_its_successor_works(cluster: Cluster, tmp_path: Path) -> None:
    old, new = ({"FREEZEFRAME_CERT": str(tmp_path / name)} for name in ("old.pem", "new.pem"))
    cluster.run("cert", "alice", "--role", "reader", "--out", tmp_path / "old.pem")
    leaked = serial_of(cluster, "alice")
    cluster.run("cert", "alice", "--role", "reader", "--out", tmp_path / "new.pem")
    cluster.run("cert", "--revoke", leaked.lower())
    eventually(lambda: cluster.run("sensors", env=old, expect=None).returncode == DENIED)
    cluster.run("at", "now", env=new)
    eventually(lambda: f'{leaked} of "alice" is revoked' in cluster.run("status").stdout)
    assert cluster.run("cert", "--revoke", "bob", expect=None).returncode != 0
    cluster.run("cert", "--revoke", tmp_path / "new.pem")
    eventually(lambda: cluster.run("sensors", env=new, expect=None).returncode == DENIED)


def test_renewed_credentials_are_taken_up_without_a_restart(cluster: Cluster,
                                                            tmp_path: Path) -> None:
    writer = cluster.spawn("write")
    assert writer.stdin and writer.stdout
    print(TRIP, end="", file=writer.stdin, flush=True)
    assert json.loads(writer.stdout.readline())["status"] == "saved"

    (cluster.dir / "certs/node-0.pem").write_text("half a file")
    eventually(lambda: "credential_ignored" in cluster.log(0))
    cluster.run("at", "now", "--replica", 0, "--wait", "60s")

    names = ["writer", *(f"node-{node}" for node in cluster.nodes)]
    old = [serial_of(cluster, name) for name in names]
    former = {"FREEZEFRAME_CERT": shutil.copy(cluster.dir / "certs/writer.pem", tmp_path)}
    for name in names:
        cluster.run("cert", name, "--days", 10)
    for serial in old:
        cluster.run("cert", "--revoke", serial)
    # The others may all have taken up their new credentials before node 0 could refuse one.
    eventually(lambda: cluster.run("sensors", env=former, expect=None).returncode == DENIED
               and "is revoked" in cluster.log(0))
    print(TRIP, end="", file=writer.stdin, flush=True)
    assert json.loads(writer.stdout.readline())["status"] == "saved"
    eventually(lambda: "expires within 30 days" in cluster.run("status").stdout)


def test_serve_takes_up_a_renewed_credential(cluster: Cluster) -> None:
    address = cluster.address(20)
    cluster.run("cert", "reader", "--host", cluster.host)
    cluster.spawn("serve", "--listen", "%s:%d" % address)

    def shows_the_latest() -> bool:
        try:
            shown = ssl.get_server_certificate(address)
        except OSError:
            return False
        return shown in (cluster.dir / "certs/reader.pem").read_text()

    eventually(shows_the_latest)
    cluster.run("cert", "reader", "--host", cluster.host)
    eventually(shows_the_latest)


# A machine's own name means loopback there, and another's has addresses that do not all work.
HOSTS = """127.0.0.1 localhost
::1 localhost
127.0.1.1 store-0
::1 store-1
127.0.0.1 store-1
fd00::7 store-2
10.9.0.7 store-2
10.9.0.1 store-2
"""


def test_a_cluster_forms_whichever_of_a_host_s_addresses_works(tmp_path: Path) -> None:
    if os.geteuid() != 0 or not shutil.which("unshare"):
        pytest.skip("a private network and /etc/hosts need root")
    (tmp_path / "etc-hosts").write_text(HOSTS)
    (tmp_path / "hosts.txt").write_text("store-0:7400\nstore-1:7401\nstore-2:7402\n")
    script = f"""
        ip link set lo up
        ip link add near type veth peer name far
        ip address add 10.9.0.1/24 dev near
        ip link set near up
        ip link set far up
        mount --bind etc-hosts /etc/hosts
        {PROGRAM} init hosts.txt
        export FREEZEFRAME_CLUSTER=cluster.toml FREEZEFRAME_REALTIME=0
        for n in 0 1 2; do {PROGRAM} node --id $n --dir node-$n & done
        {PROGRAM} init hosts.txt --create
        {PROGRAM} write
        {PROGRAM} verify now --wait 60s
    """
    unshare = ["unshare", "--net", "--mount", "--pid", "--kill-child"]
    done = subprocess.run([*unshare, "sh", "-ec", script],
                          cwd=tmp_path, input=TRIP, text=True, capture_output=True, timeout=120)
    assert done.returncode == 0 and '"saved"' in done.stdout, done.stderr


def test_a_new_credential_replaces_no_file_that_the_cluster_needs(cluster: Cluster) -> None:
    needed = [cluster.dir / "certs" / name for name in ("ca.key", "ca.pem", "node-1.pem")]
    for path in (*needed, Path(cluster.file)):
        before = path.read_bytes()
        cluster.run("cert", "alice", "--role", "reader", "--out", path, expect=8)
        assert path.read_bytes() == before
    for name in ("alice", "alice", "bob"):
        cluster.run("cert", name, "--role", "reader", "--out", cluster.dir / "handed.pem")
    cluster.run("cert", "node-1", "--out", needed[-1])
