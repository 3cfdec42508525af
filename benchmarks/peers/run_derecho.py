#!/usr/bin/python3
"""Measures picture lag on Derecho over TCP, with three persistent copies on tmpfs."""

import argparse
import configparser
import subprocess
import time
from pathlib import Path

import rig
from rig import COPIES, Lags, Load

PORT_NAMES = ["gms", "state_transfer", "sst", "rdmc", "external"]
RING_TICKS = 600  # Three times what a node retains.


def first_port(node: int) -> int:
    return 10_000 + node * len(PORT_NAMES)


def configuration(options: argparse.Namespace, load: Load, node: int) -> configparser.ConfigParser:
    tick_bytes = load.sensors_per_shard * rig.RECORD_BYTES
    payload = tick_bytes * load.batch_ticks + 256  # Room for Derecho's headers.
    leader = node - node % options.members
    config = configparser.ConfigParser()
    config.read_dict({
        "DERECHO": {
            "contact_ip": "127.0.0.1",
            "contact_port": first_port(leader),
            "local_ip": "127.0.0.1",
            "local_id": node - leader,
            **{f"{name}_port": first_port(node) + i for i, name in enumerate(PORT_NAMES)},
            "heartbeat_ms": options.heartbeat_ms,
            "sst_poll_cq_timeout_ms": options.suspect_ms,
            "disable_partitioning_safety": "false",
            "p2p_loop_busy_wait_before_sleep_ms": 0,
        },
        "SUBGROUP/DEFAULT": {
            "max_payload_size": payload,
            "max_smc_payload_size": payload if options.multicast == "smc" else 1024,
            "block_size": min(payload + 1024, 1 << 20),
            "window_size": options.window,
        },
        "RDMA": {"provider": "tcp", "domain": "lo", "tx_depth": 1024, "rx_depth": 1024},
        "PERS": {"max_data_size": (tick_bytes * RING_TICKS // 4096 + 1) * 4096},
        "LOGGER": {"default_log_level": "error", "log_to_terminal": "false"},
    })
    return config


def start_node(
    options: argparse.Namespace, load: Load, node: int, home: Path
) -> "subprocess.Popen[bytes]":
    home.mkdir()
    with open(home / "derecho.cfg", "w") as file:
        configuration(options, load, node).write(file)
    arguments = [
        options.members, load.sensors_per_shard, load.batch_ticks, load.ticks, load.start_ns
    ]
    with open(home / "lags", "w") as lags:
        return subprocess.Popen([options.node, *map(str, arguments)], cwd=home, stdout=lags)


def read_lags(home: Path) -> Lags:
    # Derecho prints notices of its own to the same stream.
    lines = [line.split() for line in (home / "lags").read_text().splitlines()]
    return {int(line[0]): int(line[1]) for line in lines if len(line) == 2 and line[0].isdigit()}


def parse_options() -> argparse.Namespace:
    parser = rig.common_options(__doc__, batch_ms=1)
    parser.add_argument("node", type=lambda path: Path(path).resolve(), help="derecho_node")
    parser.add_argument("--multicast", choices=["smc", "rdmc"], default="rdmc", help="protocol")
    parser.add_argument("--window", type=int, default=16, help="messages in flight")
    parser.add_argument("--heartbeat-ms", type=int, default=1, help="between failure checks")
    parser.add_argument("--suspect-ms", type=int, default=100, help="silence before eviction")
    parser.add_argument("--separate", action="store_true", help="one Derecho group per shard")
    options = parser.parse_args()
    options.members = COPIES if options.separate else COPIES * options.shards
    return options


def main() -> None:
    options = parse_options()
    with rig.sandbox() as folder:
        load = Load.starting_in(2 + options.members / 10, options)
        homes = [folder / str(node) for node in range(COPIES * load.shards)]
        nodes = []
        for node, home in enumerate(homes):
            nodes.append(start_node(options, load, node, home))
            if node % options.members == 0:
                time.sleep(0.1)  # A leader must listen before the others dial it.
        cores = rig.watch(load, nodes[COPIES - 1] if options.pause else None)
        time.sleep(0.5)
        exited = sum(node.poll() is not None for node in nodes)
        lags = [read_lags(home) for home in homes[::COPIES]]
        rig.report(load, lags, cores=cores, nodes_exited=exited)


if __name__ == "__main__":
    main()
