#!/usr/bin/python3
"""The CPU that `gateway` takes for each sample of many merging units.

    unshare --net benchmarks/devices/merging_units.py OLD_PROGRAM NEW_PROGRAM

Each program gets a cluster and a gateway of its own. They all hear the same frames at the same
time, so a machine whose speed drifts treats them alike.
"""

import argparse
import contextlib
import json
import os
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from connections import cpu_seconds


def measure(options: argparse.Namespace, folder: Path, stack: contextlib.ExitStack) -> None:
    def spawn(*args: object, **more: dict[str, str]) -> subprocess.Popen[str]:
        process = stack.enter_context(subprocess.Popen(
            list(map(str, args)), text=True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL,
            env=more.get("env")))
        stack.callback(process.kill)
        return process

    gateways = []
    for number, program in enumerate(options.programs):
        own = folder / str(number)
        env = os.environ | {"FREEZEFRAME_CLUSTER": str(own / "cluster.toml")}
        host = f"127.0.1.{number + 1}"
        for args in (["local", "up", "--dir", str(own), "--groups", "1", "--host", host],
                     ["dataset", "set", "live", "--retention", "3s", "--lateness", "1s"]):
            subprocess.run([program, *args], env=env, check=True, capture_output=True)
        stack.callback(subprocess.run, [program, "local", "down", "--dir", own],
                       capture_output=True, text=True)
        (own / "gateway.toml").write_text('devices = [{ protocol = "sv", interface = "in" }]')
        gateways.append(spawn(program, "gateway", own / "gateway.toml", "--json", env=env))
    spawn(options.programs[0], "simulate", "--sv", "out", "--devices", options.units, "--rate",
          options.rate, "--asdus", options.asdus)
    time.sleep(5)
    for _ in range(options.rounds):
        began, before = time.time(), [cpu_seconds(each.pid) for each in gateways]
        time.sleep(options.seconds)
        samples = (time.time() - began) * options.units * options.rate
        print(", ".join(f"{(cpu_seconds(each.pid) - start) * 1e9 / samples:.0f}"
                        for each, start in zip(gateways, before)), "ns a sample", flush=True)
    for each in gateways:
        each.terminate()
    for each in gateways:
        totals = json.loads(each.communicate()[0].splitlines()[-1])
        print({key: value for key, value in totals.items() if value})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("programs", nargs="+")
    parser.add_argument("--units", type=int, default=200)
    parser.add_argument("--rate", type=int, default=4800, help="samples a second")
    parser.add_argument("--asdus", type=int, default=8, help="samples in a frame")
    parser.add_argument("--seconds", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        parser.error("it sends Sampled Values, so run it under `unshare --net`")
    # On the loopback interface each frame would be heard twice.
    for words in ("add name in type veth peer name out", "set lo up", "set dev in up",
                  "set dev out up"):
        subprocess.run(["ip", "link", *words.split()], check=True)
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        measure(options, Path(folder), stack)


if __name__ == "__main__":
    main()
