"""Metrics, health, logs and alerts, and the rolling restart that relies on them."""

import http.client
import json
import re
import shutil
import signal
import ssl
import subprocess
from collections.abc import Callable

import pytest
from harness import PATIENCE_S, ROOT, Cluster, eventually
from steady_load import SteadyLoad

ALERTS = ROOT / "packaging" / "prometheus" / "alerts.yml"


def fetch(cluster: Cluster, node: int, path: str, credential: str | None = "reader",
          method: str = "GET") -> tuple[int, str]:
    connection = http.client.HTTPConnection(*cluster.address(node), timeout=PATIENCE_S)
    if cluster.tls:
        context = ssl.create_default_context(cafile=cluster.dir / "certs" / "ca.pem")
        if credential:
            context.load_cert_chain(cluster.dir / "certs" / f"{credential}.pem")
        connection = http.client.HTTPSConnection(*cluster.address(node), context=context)
    try:
        connection.request(method, path)
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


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

    def answer() -> tuple[int, str] | None:
        try:
            return fetch(cluster, 3, "/healthz")
        except ConnectionRefusedError:
            return None

    status, cause = eventually(answer)
    assert status == 503 and "group 1 is recovering" in cause


def test_under_tls_the_pages_need_a_certificate(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(groups=1, tls=True)
    page = fetch(cluster, 0, "/metrics")[1]
    alerted_on = set(re.findall(r"freezeframe_(?!gateway)\w+", ALERTS.read_text()))
    assert alerted_on <= set(re.findall(r"\w+", page))
    with pytest.raises(OSError):
        fetch(cluster, 0, "/metrics", credential=None)
    cluster.tls = False
    with pytest.raises(OSError):
        fetch(cluster, 0, "/metrics")


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not installed")
def test_promtool_accepts_the_page_and_the_alerts(make_cluster: Callable[..., Cluster]) -> None:
    page = fetch(make_cluster(groups=1, tls=True), 0, "/metrics")[1]
    subprocess.run(["promtool", "check", "metrics"], input=page, text=True, check=True)
    subprocess.run(["promtool", "check", "rules", ALERTS], check=True)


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
