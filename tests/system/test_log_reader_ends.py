"""A service goes on when the reader of its log ends. Any other command ends quietly."""

import os
import signal
import socket
import subprocess
from typing import Any

from gateways import settings
from harness import PATIENCE_S, Cluster, eventually, private_host
from pmu import Device
from usage import import_text, picture, save


def spawn_unread(cluster: Cluster, *args: object, **options: Any) -> subprocess.Popen[Any]:
    near, far = os.pipe()
    os.close(near)
    process = cluster.spawn(*args, **{"stdout": far, "stderr": far} | options)
    os.close(far)
    return process


def answers(host: str, port: int) -> bool:
    with socket.socket() as client:
        return client.connect_ex((host, port)) == 0


def test_gateway_serve_and_publish_go_on(trio: Cluster) -> None:
    host = private_host()
    device = Device(host, 4712)
    gateway = spawn_unread(trio, "gateway", settings(trio, f'devices = ["{host}:4712"]'))
    first = eventually(lambda: picture(trio, "now"))
    publish = spawn_unread(trio, "publish", "--rate", 50, "--c37118", f"{host}:4713")
    serve = spawn_unread(trio, "serve", "--listen", f"{host}:4714")
    eventually(lambda: answers(host, 4713) and answers(host, 4714))
    subprocess.run(["curl", "-sSf", "--noproxy", "*", f"http://{host}:4714/v1/at?t=now-1s"],
                   check=True, timeout=PATIENCE_S)
    eventually(lambda: picture(trio, "now")[0]["stamp"] > first[0]["stamp"])
    assert serve.poll() is None
    for process in publish, gateway:
        process.terminate()
        assert process.wait(PATIENCE_S) == 0
    device.close()


def test_publish_goes_on_though_it_starts_with_a_notice(trio: Cluster) -> None:
    import_text(trio, "a.csv", "time,v\n2024-01-01 12:00:00,1\n2024-01-01 12:00:01,2\n",
                "--dataset", "event")
    host = private_host()
    publish = spawn_unread(trio, "publish", "--dataset", "event", "--rate", 1, "--c37118",
                           f"{host}:4713", "--from", "2024-01-01 12:00:00", "--nominal-hz", 50,
                           env={**trio.env, "TZ": "Europe/Paris"})
    eventually(lambda: publish.poll() is not None or answers(host, 4713))
    publish.terminate()
    assert publish.wait(PATIENCE_S) == 0


def test_a_service_that_cannot_start_still_has_its_exit_code(trio: Cluster) -> None:
    assert spawn_unread(trio, "serve", "--listen", "no address").wait(PATIENCE_S) == 2


def test_other_commands_end_quietly(trio: Cluster) -> None:
    save(trio, "a")
    for command in ["watch", "--rate", "50"], ["sensors"], ["at", "now"]:
        process = spawn_unread(trio, *command, stderr=subprocess.PIPE)
        assert process.communicate(timeout=PATIENCE_S)[1] == ""
        assert process.returncode == -signal.SIGPIPE
