#!/usr/bin/python3
"""Writes a stopped cluster for test_old_data.py, with $FREEZEFRAME_PROGRAM: make.py NAME.tar.xz"""

import contextlib
import hashlib
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from clocks import own_clock  # noqa: E402
from gateways import start, stop  # noqa: E402
from harness import Cluster, eventually  # noqa: E402
from usage import Script, nanos, now, place, record  # noqa: E402

TYPES = {"f": "float32", "d": "float64", "i": "int64", "u": "uint16"}
WIDE = {f"c{channel}": channel for channel in range(250)}  # Enough of these make a block.
SECOND = 10**9
Read = list[str]


def write(cluster: Cluster, records: list[dict[str, Any]]) -> list[Any]:
    lines = "".join(json.dumps(record) + "\n" for record in records)
    return list(map(json.loads, cluster("write", input=lines, expect=None).stdout.splitlines()))


def write_rounds(cluster: Cluster) -> list[str]:
    """Gives an instant after each. Every round has a late record, and one from the future."""
    instants = []
    for step in range(4):
        values = {"f": step / 4, "d": step / 3, "i": -step * 2**40, "u": step, "b": step % 2 == 0}
        meter: dict[str, Any] = {
            "sensor": "meter", "values": values, "types": TYPES, "units": {"f": "kV"}}
        wrong = [{**meter, "time": f"@{time.time_ns() + by}"} for by in (-SECOND // 2, 9 * SECOND)]
        cluster("at", wrong[0]["time"], "--wait", "60s")
        wide = [{"sensor": f"wide-{n % 4}", "values": {"n": n // 500, **WIDE}} for n in range(4000)]
        answers = write(cluster, [*wrong, *wide, meter])
        assert [each["status"] for each in answers[:3]] == ["late", "future", "saved"], answers[:3]
        instants.append(answers[-1]["stamp"])
        time.sleep(1)
    return instants


def table(cluster: Cluster, name: str, first: int, step: int) -> Path:
    path = cluster.dir.parent / f"{name}.csv"
    path.write_text("time,kv\n" + "".join(f"{first + n * step},{n % 7}\n" for n in range(500)))
    return path


def reads_of(dataset: str, instants: list[str]) -> list[Read]:
    reads = [["at", at, "--format", "raw"] for at in instants] + [["digest", at] for at in instants]
    reads += [[name, "@0", instants[-1], "--format", "raw"] for name in ("range", "late")]
    return [[*read, "--dataset", dataset] for read in reads]


def use_what_release_two_added(cluster: Cluster, instants: list[str]) -> list[Read]:
    reads: list[Read] = []
    for name in "recorder", "other-recorder":
        file = table(cluster, name, time.time_ns() - 3 * SECOND, 10**6)
        cluster("import", file, "--amend", "live")
        revision = cluster.json("at", "now", "--with-late", "--json")["revision"]
        reads += [[*read, instants[-1], "--revision", revision, "--json", "--sensors", "*er"]
                  for read in (["at"], ["range", "@0"])]
    cluster("sensors", "meter", "--rename", "old-meter")
    after = write_rounds(cluster)[-1]
    return reads + [["at", at, "--json"] for at in (instants[-1], after)]


def move_a_sensor_and_back(cluster: Cluster) -> list[Read]:
    """It has a saved record with a key in each of its three stays, and a late one."""
    place(cluster, "rover", 0)
    script, retries = Script(cluster), []
    for seq, group in enumerate([0, 1, 0], 1):
        cluster("sensors", "rover", "--move-to", group)
        script.keep_saving(3, "rover")
        keyed = record("rover", seq, seq=seq, time=now(0.05))
        retries.append({"record": keyed, "stamp": script.write(keyed)["stamp"]})
    assert script.write(record("rover", time=now(-5)))["status"] == "late"
    script.close()
    (cluster.dir / "moved.json").write_text(json.dumps(retries))
    return reads_of("live", [each["stamp"] for each in retries])


def export_a_bundle(cluster: Cluster, instants: list[str]) -> None:
    key = cluster.dir.parent / "key.pem"
    subprocess.run(["openssl", "genpkey", "-algorithm", "ed25519", "-out", key], check=True)
    cluster("export", instants[0], instants[-1], "--sensors", "*er", "--with-late",
            "--bundle", cluster.dir / "bundle", "--sign", key)


def leave_a_spool(cluster: Cluster) -> None:
    cluster("dataset", "create", "spooled")
    cluster.spawn("simulate", "--c37118", address := f"{cluster.host}:4712", "--devices", 1)
    gateway = start(cluster, f'dataset = "spooled"\nslot = "old"\ndevices = ["{address}"]')
    cluster.down()
    time.sleep(1)
    totals, _ = stop(gateway)
    assert totals["kept"] > 0
    (cluster.dir / "heard.json").write_text(
        json.dumps(totals["saved"] + totals["rejected"] + totals["kept"]))


def fill(cluster: Cluster) -> list[Read]:
    trip = {"sensor": "relay", "values": {"tripped": True}, "session": 7, "seq": 1}
    stamp = write(cluster, [trip])[0]["stamp"]
    (cluster.dir / "retry.json").write_text(json.dumps({"record": trip, "stamp": stamp}))
    instants = [stamp, *write_rounds(cluster)]
    cluster("hold", "add", *instants[:2], "--why", "a fault")
    reads = reads_of("live", instants)
    if release_two := not cluster("--version").stdout.startswith("0.1."):
        reads += use_what_release_two_added(cluster, instants)
        reads += move_a_sensor_and_back(cluster)
    first = 1_500_000_000 * SECOND
    for name, *options in ["event"], ["open", "--keep-open"]:
        cluster("import", table(cluster, name, first, 10**7), "--dataset", name, *options)
        reads += reads_of(name, [f"@{first + n * SECOND}" for n in (0, 2, 9)])
    if release_two:
        export_a_bundle(cluster, instants)
        cluster("backup", "--to", cluster.dir / "backup")
        leave_a_spool(cluster)
    return reads


def answers_to(cluster: Cluster, reads: list[Read]) -> list[dict[str, Any]]:
    return [{"read": read, "sha256": hashlib.sha256(
        cluster(*read, "--wait", "60s", text=False).stdout).hexdigest()} for read in reads]


def back_up_past_a_stall(scratch: Path, kept: Path) -> None:
    """Such a backup has format 2. Its answers are those of the cluster that it is restored to."""
    with contextlib.closing(Cluster(scratch / "stalled", groups=1)) as stalled:
        stalled.up()
        stalled("replace", "--after", "never")
        instants = write_rounds(stalled)
        own_clock(stalled, 0).set(-3600)
        stalled.kill(2)
        stalled("dataset", "set", "live", "--lateness", "2s")
        script = Script(stalled)
        instants.append(script.save("relay", 7))
        script.process.kill()
        assert "was stalled" in stalled("backup", "--to", kept / "stalled-backup").stderr
    with contextlib.closing(Cluster(scratch / "restored", groups=1)) as restored:
        restored.up()
        restored("restore", "--from", kept / "stalled-backup")
        answers = answers_to(restored, reads_of("live", instants))
    (kept / "stalled-answers.json").write_text(json.dumps(answers))


def leave_a_tier(scratch: Path, kept: Path) -> None:
    """All that is left of a cluster: blocks, a late log, and a cut that is past every read."""
    url = f"file://{scratch / 'tier'}"
    with contextlib.closing(Cluster(scratch / "tiered", groups=1)) as tiered:
        tiered.up()
        tiered("dataset", "set", "live", "--tier", url, "--local-retention", "0s")
        instants = write_rounds(tiered)
        answers = answers_to(tiered, reads_of("live", instants))
        eventually(lambda: any((scratch / "tier").glob("*/group-*/history/*/*/*")))
        end = nanos(now())
        eventually(lambda: any(nanos(each["at"]) >= end for each in
                               tiered.json("backup", "--list", url, "--json")["datasets"]))
    (scratch / "tier").rename(kept / "tier")
    (kept / "tier-answers.json").write_text(json.dumps(answers))


def pack(cluster: Cluster, folder: Path, archive: Path) -> None:
    text = cluster.file.read_text().replace(cluster.host, "127.0.0.1")
    (folder / "cluster.toml").write_text(text)
    subprocess.run(["tar", "-cf", archive, "-I", "xz -9", "--sort=name", "--exclude=*.log",
                    "--exclude=.ballast", "--numeric-owner", "-C", folder, "."], check=True)


def main(archive: Path) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(Path(scratch, "old"), groups=2)
        try:
            cluster.up()
            reads = fill(cluster)
            cluster.down()
            subprocess.run(["cp", "-a", cluster.dir, kept := Path(scratch, "kept")], check=True)
            cluster.up()
            cluster("dataset", "finish", "open")
            answers = answers_to(cluster, reads)
        finally:
            cluster.close()
        (kept / "answers.json").write_text(json.dumps(answers))
        back_up_past_a_stall(Path(scratch), kept)
        leave_a_tier(Path(scratch), kept)
        pack(cluster, kept, archive)


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
