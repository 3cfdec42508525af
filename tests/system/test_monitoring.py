"""Metrics, health, logs and alerts, and the rolling restart that relies on them."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
from collections.abc import Callable, Iterator
from typing import Any

import pytest
from harness import PATIENCE_S, ROOT, Cluster, eventually
from steady_load import SteadyLoad

ALERTS = ROOT / "packaging" / "prometheus" / "alerts.yml"


def fetch(cluster: Cluster, where: int, path: str, credential: str | None = "reader",
          method: str = "GET") -> tuple[int, str]:
    """`where` is a node, or a number past the last for another process on the same host."""
    connection = http.client.HTTPConnection(*cluster.address(where), timeout=PATIENCE_S)
    if cluster.tls:
        context = ssl.create_default_context(cafile=cluster.dir / "certs" / "ca.pem")
        if credential:
            context.load_cert_chain(cluster.dir / "certs" / f"{credential}.pem")
        connection = http.client.HTTPSConnection(*cluster.address(where), context=context)
    with contextlib.closing(connection):
        connection.request(method, path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def fetch_once_listening(cluster: Cluster, where: int, path: str) -> Any:
    def attempt() -> tuple[int, str] | None:
        with contextlib.suppress(ConnectionRefusedError):
            return fetch(cluster, where, path)
        return None

    return eventually(attempt)


@pytest.fixture
def every_page(make_cluster: Callable[..., Cluster]) -> Iterator[list[str]]:
    """The metrics of a node, a gateway and a console, all under TLS."""
    cluster = make_cluster(groups=1, tls=True)
    gateway, console, device = 10, 11, 12
    for role in ("writer", "reader"):
        cluster.run("cert", role, "--host", cluster.host)
    config = cluster.dir / "gateway.toml"
    config.write_text('devices = ["%s:%d"]\nmetrics = "%s:%d"\n'
                      % (*cluster.address(device), *cluster.address(gateway)))
    with socket.create_server(cluster.address(device)):
        cluster.spawn("gateway", config)
        cluster.spawn("serve", "--listen", "%s:%d" % cluster.address(console))
        for where in (0, gateway, console):
            assert fetch_once_listening(cluster, where, "/healthz")[0] in (200, 503)
        yield [fetch(cluster, where, "/metrics")[1] for where in (0, gateway, console)]


def is_healthy(cluster: Cluster, node: int) -> bool:
    return fetch(cluster, node, "/healthz")[0] == 200


def test_a_node_serves_its_pages_and_logs_json(cluster: Cluster) -> None:
    eventually(lambda: is_healthy(cluster, 3))
    status, page = fetch(cluster, 3, "/metrics?any=thing")
    assert status == 200 and 'freezeframe_replica_state{group="1",state="failed"} 0\n' in page
    assert fetch(cluster, 3, "/metrics", method="HEAD") == (200, "")
    assert fetch(cluster, 3, "/metrics", method="DELETE")[0] == 405
    assert fetch(cluster, 3, "/")[0] == 404
    cluster.down()
    events = [json.loads(line)["event"] for line in cluster.log(3).splitlines()]
    assert "node_started" in events and events[-1] == "node_stopped"


def test_a_node_that_waits_for_its_peers_is_not_healthy(cluster: Cluster) -> None:
    cluster.down()
    cluster.spawn("node", "--id", 3, "--dir", cluster.data_dir(3))
    status, cause = fetch_once_listening(cluster, 3, "/healthz")
    assert status == 503 and "group 1 is recovering" in cause


def test_under_tls_the_pages_need_a_certificate(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(groups=1, tls=True)
    assert fetch(cluster, 0, "/metrics")[0] == 200
    with pytest.raises(OSError):
        fetch(cluster, 0, "/metrics", credential=None)
    cluster.tls = False
    with pytest.raises(OSError):
        fetch(cluster, 0, "/metrics")


def test_the_alerts_use_only_metrics_that_exist(every_page: list[str]) -> None:
    offered = set(re.findall(r"\w+", " ".join(every_page)))
    assert set(re.findall(r"freezeframe_\w+", ALERTS.read_text())) <= offered
    assert re.search(r'^freezeframe_device_up{device=".+",slot=".+",dataset="live"}', every_page[1],
                     re.M)


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not installed")
def test_promtool_accepts_every_page_and_the_alerts(every_page: list[str]) -> None:
    for page in every_page:
        subprocess.run(["promtool", "check", "metrics"], input=page, text=True, check=True)
    subprocess.run(["promtool", "check", "rules", ALERTS], check=True)


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not installed")
def test_the_alerts_page_for_outages_and_losses() -> None:
    subprocess.run(["promtool", "test", "rules", ROOT / "tests/system/alerts_test.yml"], check=True)


def test_status_shows_versions_and_collectors(cluster: Cluster) -> None:
    cluster.run("local", "up", "--dir", cluster.dir, "--collectors", 2)
    version = cluster.run("--version").stdout.strip()
    status = cluster.json("status", "--json")
    assert {each["version"] for each in status["nodes"] + status["collectors"]} == {version}
    os.kill(status["collectors"][1]["pid"], signal.SIGKILL)
    eventually(lambda: "no answer from collector 1" in cluster.run("status").stdout)
    assert [each["state"] for each in cluster.json("status", "--json")["collectors"]] == [
        "up", "down"]


@pytest.mark.parametrize("tls", [False, True])
def test_a_rolling_restart_under_load_loses_nothing(
        make_cluster: Callable[..., Cluster], tls: bool) -> None:
    cluster = make_cluster(tls=tls)
    with SteadyLoad(cluster) as load:
        for node in cluster.nodes:
            cluster.kill(node, signal.SIGTERM)
            load.wait_for_progress()
            if tls:
                cluster.run("cert", f"node-{node}")
            cluster.up()
            eventually(lambda: is_healthy(cluster, node))
