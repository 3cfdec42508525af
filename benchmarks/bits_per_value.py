#!/usr/bin/python3
"""Prints the bits that a replica stores for each analog value of COMTRADE files or captures.

Each file is imported into an archive, which makes the blocks that a live group would. Blocks,
indexes and the base are all counted.
"""

import argparse
import contextlib
import struct
import sys
import tempfile
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests" / "system"))

from harness import Cluster, eventually  # noqa: E402
from tiers import Site  # noqa: E402


def newest_group(cluster: Cluster) -> Path:
    return max(cluster.data_dir(0).glob("group-[0-9]*"), key=lambda path: int(path.name[6:]))


def await_blocks(group: Path) -> None:
    """A finished archive's log has been rewritten once its base starts with the end of time."""
    end = struct.pack("<q", 2**62 - 1)
    eventually(lambda: any(end in path.read_bytes()[:32] for path in group.glob("base")))


def stored_bits(group: Path) -> int:
    await_blocks(group)
    return 8 * sum(path.stat().st_size for path in [*group.glob("history/*"), *group.glob("base*")])


def multiply(capture: Path, name: str, rate: int, copies: int, into: Path) -> None:
    """Twelve seconds of so many streams, from whole seconds of one. Each frame has one sample."""
    data = capture.read_bytes()
    frames, at = [], 24
    while at < len(data):
        start = at + 16
        at = start + int.from_bytes(data[at + 8:at + 12], "little")
        if name.encode() in data[start:at]:
            frames.append(data[start:at])
    first = next(place for place, frame in enumerate(frames)
                 if name.encode() + b"\x82\x02\0\0" in frame)
    frames = frames[first:first + (len(frames) - first) // rate * rate]
    names = [f"U{copy:0{len(name) - 1}}".encode() for copy in range(copies)]
    with into.open("wb") as out:
        out.write(struct.pack("<IHHIIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1))
        for step in range(12 * rate):
            frame = frames[step % len(frames)]
            packet = struct.pack("<IIII", 1_700_000_000 + step // rate,
                                 step % rate * 10**6 // rate, len(frame), len(frame)) + frame
            out.writelines(packet.replace(name.encode(), each) for each in names)


def measure(cluster: Cluster, file: Path) -> Any:
    archive = ("--dataset", f"after-{newest_group(cluster).name}")
    rows = cluster.json("import", file.resolve(), "--json", *archive)["rows"]
    sensor = cluster.json("sensors", "--json", *archive)["sensors"][0]
    analogs = sum(each["type"] not in ("bool", "uint16") for each in sensor["channels"])
    print(f"{file.name}: {stored_bits(newest_group(cluster)) / rows / analogs:.1f} bits")
    return sensor


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--among", type=int, default=0, metavar="N",
                        help="also store so many copies of a pcap's one stream of sampled values")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        site = Site(Path(folder), stack)
        cluster = site.cluster(site.folder())
        for file in options.files:
            sensor = measure(cluster, file)
            if options.among:
                many = site.path / f"among-{options.among}.pcap"
                multiply(file, sensor["name"], round(sensor["rate"]), options.among, many)
                measure(cluster, many)
        with contextlib.redirect_stdout(None):  # The nodes' logs.
            stack.close()


if __name__ == "__main__":
    main()
