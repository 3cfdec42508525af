"""A machine that vanishes without closing its connections. Network namespaces are the machines."""

import contextlib
import json
import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from harness import PATIENCE_S, PROGRAM, eventually

NEAR, FAR = f"freezeframe-near-{os.getpid()}", f"freezeframe-far-{os.getpid()}"
ADDRESSES = {NEAR: "10.0.0.1", FAR: "10.0.0.2"}
HOSTS = [NEAR, NEAR, FAR]  # Of each node.


def ip(words: str) -> None:
    subprocess.run(["ip", *words.split()], check=True)


def command_on(host: str, folder: Path, *args: object) -> list[str]:
    words = [PROGRAM, *args, "--cluster", folder / "cluster.toml"]
    return ["ip", "netns", "exec", host, *map(str, words)]


def run_on(host: str, folder: Path, *args: object, input: str = "") -> Any:
    done = subprocess.run(command_on(host, folder, *args), input=input, capture_output=True,
                          text=True, timeout=PATIENCE_S)
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)


def link_hosts(stack: contextlib.ExitStack) -> None:
    for host in ADDRESSES:
        if not shutil.which("ip") or subprocess.run(["ip", "netns", "add", host]).returncode:
            pytest.skip("network namespaces cannot be made here")
        stack.callback(ip, f"netns delete {host}")
    ip(f"link add wire netns {NEAR} type veth peer name wire netns {FAR}")
    for host, address in ADDRESSES.items():
        ip(f"-n {host} address add {address}/24 dev wire")
        ip(f"-n {host} link set wire up")
        ip(f"-n {host} link set lo up")


@pytest.fixture
def folder(tmp_path: Path) -> Iterator[Path]:
    with contextlib.ExitStack() as stack:
        link_hosts(stack)
        hosts = tmp_path / "hosts.txt"
        hosts.write_text("".join(f"{ADDRESSES[host]} r{n}\n" for n, host in enumerate(HOSTS)))
        run_on(NEAR, tmp_path, "init", hosts, "--json")
        for n, host in enumerate(HOSTS):
            log = stack.enter_context(open(tmp_path / f"{n}.log", "w"))
            command = command_on(host, tmp_path, "node", "--id", n, "--dir", tmp_path / str(n))
            stack.callback(stack.enter_context(subprocess.Popen(command, stderr=log)).kill)
        run_on(NEAR, tmp_path, "init", hosts, "--create", "--json")
        yield tmp_path


def test_a_node_that_vanishes_is_redialled_before_tcp_gives_up(folder: Path) -> None:
    ip(f"-n {FAR} route add blackhole {ADDRESSES[NEAR]}")
    trip = '{"sensor": "relay-7", "values": {"tripped": 1}}\n'
    stamp = run_on(NEAR, folder, "write", input=trip)["stamp"]
    eventually(lambda: '"cause":"it does not answer"' in (folder / "0.log").read_text())
    assert "timed out" not in (folder / "0.log").read_text()

    ip(f"-n {FAR} route delete blackhole {ADDRESSES[NEAR]}")
    eventually(lambda: len(run_on(NEAR, folder, "status", "--json")["groups"][0]["members"]) == 3)
    picture = run_on(NEAR, folder, "at", stamp, "--replica", 2, "--wait", "60s", "--format", "json")
    assert picture["records"][0]["values"] == {"tripped": 1}
