"""Collectors as real processes: they carry live pictures, and no answer depends on them."""

import contextlib
import json
import os
import re
import signal
import ssl
import urllib.request
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import Cluster, Program, end_process, eventually, pause_process
from steady_load import SteadyLoad

COLLECTORS = range(3)


def with_collectors(cluster: Cluster) -> Cluster:
    cluster.run("local", "up", "--dir", cluster.dir, "--collectors", len(COLLECTORS))
    return cluster


def pid_of(cluster: Cluster, number: int) -> int:
    return cluster.pid_in(cluster.dir / f"collector-{number}")


def gathered(cluster: Cluster, number: int) -> float:
    context = None
    if cluster.tls:
        context = ssl.create_default_context(cafile=cluster.dir / "certs" / "ca.pem")
        context.load_cert_chain(cluster.dir / "certs" / "reader.pem")
    scheme = "https" if cluster.tls else "http"
    address = f"{scheme}://{cluster.host}:{cluster.PORT - 1 - number}/metrics"
    with urllib.request.urlopen(address, context=context) as page:
        metrics = page.read().decode()
    found = re.search(r"^freezeframe_collector_gathered_total (\S+)", metrics, re.M)
    assert found
    return float(found.group(1))


def expect_use_of_every_collector(cluster: Cluster) -> None:
    before = [gathered(cluster, number) for number in COLLECTORS]
    eventually(lambda: cluster.run("at", "now+200ms", "--wait", "30s") and all(
        gathered(cluster, number) > before[number] for number in COLLECTORS))


@pytest.mark.parametrize("tls", [False, True])
def test_collectors_give_the_bytes_that_a_replica_gives(
        make_cluster: Callable[..., Cluster], tls: bool) -> None:
    cluster = with_collectors(make_cluster(groups=3, tls=tls))
    cluster.spawn("simulate", "--seconds", 600)
    eventually(lambda: "pmu" in cluster.run("at", "now", "--wait", "30s").stdout)
    expect_use_of_every_collector(cluster)
    live = cluster.run("at", "now+200ms", "--wait", "30s", "--format", "json").stdout
    at = json.loads(live)["at"]
    assert cluster.run("at", at, "--replica", 1, "--wait", "30s", "--format", "json").stdout == live


@pytest.mark.parametrize("fail", [pause_process, end_process])
def test_every_answer_is_right_while_one_collector_and_then_all_fail(
        make_cluster: Callable[..., Cluster], fail: Callable[[int], None]) -> None:
    cluster = with_collectors(make_cluster(groups=3))
    with SteadyLoad(cluster):
        expect_use_of_every_collector(cluster)
        for number in COLLECTORS:
            fail(pid_of(cluster, number))
            cluster.run("at", "now+200ms", "--wait", "30s")
        for number in COLLECTORS:
            with contextlib.suppress(AssertionError):
                os.kill(pid_of(cluster, number), signal.SIGCONT)
        with_collectors(cluster)
        expect_use_of_every_collector(cluster)


def test_init_takes_collectors_from_the_hosts_file(freezeframe: Program, tmp_path: Path) -> None:
    hosts, cluster = tmp_path / "hosts.txt", tmp_path / "cluster.toml"
    hosts.write_text("".join(f"store-{n}.test rack-{n % 3}\n" for n in range(60)))
    assert "with 2 collectors" in freezeframe("init", hosts, "--cluster", cluster).stderr
    hosts.write_text(hosts.read_text() + "[collectors]\nedge-0.test\nedge-1.test:7500\n")
    report = freezeframe.json("init", hosts, "--cluster", cluster, "--json")
    assert len(report["nodes"]) == 60
    assert [(each["id"], each["address"]) for each in report["collectors"]] == [
        (0, "edge-0.test:7400"), (1, "edge-1.test:7500")]
    assert (tmp_path / "certs" / "collector-1.pem").exists()
    refused = freezeframe("collector", "--cluster", cluster, "--id", 2, expect=2)
    assert "lists no collector 2" in refused.stderr
