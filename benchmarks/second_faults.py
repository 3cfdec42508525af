#!/usr/bin/python3
"""How soon a group with a long history has three voters again, and outlives a second fault.

Seven nodes in three sites have three groups and a spare, with the default settings. One group takes
its full load throughout. Once it has stored enough, one of its nodes dies. Later a site is lost,
when no spare is left. Each is followed by a second fault in that group. No record may be rejected
or lost, no answer may change, and nobody runs a command to help.
"""

import argparse
import json
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "system"))

from nodes import kill_nodes, start_nodes, status  # noqa: E402
from test_spreading import Machines, spares  # noqa: E402
from usage import digests, now  # noqa: E402

NODES = 7
SECOND_FAULTS = ("reset", "lost-disk")
SECOND_FAULT_AFTER_S = 20
REBOOT_S = 5
LOAD = 'duration = "2h"\ncluster = {groups = 1, gateways = 1}\nsensors = [{count = 400}]\n'


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("after_death", choices=SECOND_FAULTS)
    parser.add_argument("after_site", choices=SECOND_FAULTS)
    parser.add_argument("--minutes", type=float, default=10, help="of load before the first fault")
    parser.add_argument("--dir", help="where the nodes keep their data: 1.2 GB for each minute")
    return parser.parse_args()


def loaded_group(cluster: Machines) -> Any:
    return status(cluster)["groups"][0]


def roster_of(group: Any) -> list[int]:
    return sorted(group["members"] + group["learners"])


def await_all_copies(cluster: Machines) -> None:
    while (group := loaded_group(cluster))["short_of_copies"] or group["replacing"] or any(
            digest.startswith("exit") for digest in digests(cluster, now())):
        time.sleep(0.5)


def longest_wait(cluster: Machines, seconds: float) -> float:
    """For a picture of the present, in the next so many seconds."""
    longest, end = 0.0, time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        cluster("at", "now", "--wait", "30s", "--format", "raw", text=False)
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.05)
    return longest


def strike_twice(cluster: Machines, what: str, dead: list[int], second_fault: str) -> None:
    second = next(node for node in roster_of(loaded_group(cluster)) if node not in dead)
    stored = cluster.json("digest", "now", "--json")["records"]
    began = time.monotonic()
    kill_nodes(cluster, *dead)
    for node in dead:
        shutil.rmtree(cluster.data_dir(node))
    while (group := loaded_group(cluster))["replacing"] or {*dead} & {*roster_of(group)}:
        time.sleep(0.1)
    cluster("can-stop", second, "--wait", "60s")
    print(f"{what}, with {stored / 1e6:.0f} M records stored: three voters after "
          f"{time.monotonic() - began:.1f} s", flush=True)
    time.sleep(SECOND_FAULT_AFTER_S)
    cluster.reset(second)
    if second_fault == "lost-disk":
        cluster.wipe(second)
    wait_s = longest_wait(cluster, REBOOT_S)
    start_nodes(cluster, second)
    wait_s = max(wait_s, longest_wait(cluster, REBOOT_S))
    await_all_copies(cluster)
    print(f"  then {second_fault}: pictures took at most {wait_s:.2f} s, and the history had three "
          f"copies {time.monotonic() - began:.0f} s after the first fault", flush=True)


def measure(cluster: Machines, options: argparse.Namespace) -> None:
    cluster.add([(node + 1, f"{'abc'[node % 3]}/{node}") for node in range(NODES)], spares=1)
    cluster("dataset", "create", "idle", "--groups", 2)
    cluster("dataset", "drop", "live", "--yes")
    cluster("dataset", "create", "live", "--groups", 1)
    (scenario := cluster.dir / "load.toml").write_text(LOAD)
    load = cluster.spawn("simulate", scenario, "--json")
    answers = {}
    for _ in range(10):
        time.sleep(options.minutes * 6)
        instant = now()
        answers[instant] = digests(cluster, instant)
    died = [node for node in roster_of(loaded_group(cluster)) if node % 3 == 0]
    strike_twice(cluster, "A death", died, options.after_death)
    assert not {*spares(cluster)} - {*died}
    strike_twice(cluster, "The loss of a site", list(range(1, NODES, 3)), options.after_site)
    load.send_signal(signal.SIGINT)
    totals = json.loads(load.communicate()[0])
    assert totals["rejected"] == 0, totals
    assert all(digests(cluster, instant) == answer and len(set(answer)) == 1
               for instant, answer in answers.items())
    for replica in range(3):
        digest = cluster.json("digest", "now", "--replica", replica, "--wait", "60s", "--json")
        assert digest["records"] == totals["saved"], (digest, totals)
    cluster("verify", "now", "--wait", "60s")
    print(f"Each replica has all {totals['saved']} records, and no answer has changed.")


def main() -> None:
    options = parse_options()
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        cluster = Machines(Path(folder) / "cluster")
        try:
            measure(cluster, options)
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
