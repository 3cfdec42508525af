"""`gaps`, what an export says that it lacks, and the bundle."""

import hashlib
import json
import os
import shutil
import subprocess
from pathlib import Path
from typing import Any
from urllib.request import urlopen

import pytest
from comtrade import Record
from harness import Cluster, Program, eventually, pause_process
from served import Site
from usage import EXPIRED, digests, now, record, save, shifted, sleep_until, verdict, write

START = 1_617_438_600  # 2021-04-03T08:30:00Z
SPAN = ("2021-04-03T08:30:10Z", "2021-04-03T08:31:40Z")
EVENT = (*SPAN, "--dataset", "event", "--wait", "60s")


def lines(text: str) -> list[Any]:
    return [json.loads(line) for line in text.splitlines()]


@pytest.fixture
def event(cluster: Cluster, tmp_path: Path) -> Cluster:
    """Two minutes at ten a second. One sensor stops early, one starts late, and one has a hole."""
    tenths = {"steady": range(1200), "stops": range(50), "starts": range(1100, 1200),
              "hole": [*range(200), *range(809, 1200)]}
    path = tmp_path / "event.csv"
    path.write_text("time,sensor,volts\n" + "".join(
        f"{START + tenth // 10}.{tenth % 10},{name},{tenth}\n"
        for name, own in tenths.items() for tenth in own))
    cluster("import", path, "--dataset", "event")
    return cluster


def test_gaps_are_listed_and_noticed_beside_each_answer(event: Cluster) -> None:
    assert lines(event("gaps", *EVENT, "--json").stdout) == [
        {"sensor": "stops", "from": "2021-04-03T08:30:10.000000000Z",
         "to": "2021-04-03T08:31:40.000000000Z"},
        {"sensor": "hole", "from": "2021-04-03T08:30:19.900000000Z",
         "to": "2021-04-03T08:31:20.900000000Z"}]
    for command in ("range", "summary"):
        done = event(command, *EVENT)
        assert "2 sensors had gaps" in done.stderr and "gaps" not in done.stdout
        assert "gaps" not in event(command, *EVENT, "--sensors", "steady").stderr
    picture = event("at", "2021-04-03T08:31:00Z", "--dataset", "event", "--sensors", "h*")
    assert "1 sensor had gaps" in picture.stderr
    whole = event("gaps", "1990-01-01T00:00Z", "2090-01-01T00:00Z", "--dataset", "event", "--json")
    assert [(gap["sensor"], gap["to"][11:21]) for gap in lines(whole.stdout)] == [
        ("stops", "08:31:59.9"), ("hole", "08:31:20.9")]


def test_gaps_are_served_and_noticed_in_a_header(event: Cluster) -> None:
    site = Site(event)
    assert site.get("gaps", t0=SPAN[0], t1=SPAN[1], dataset="event", wait="60s").decode() == event(
        "gaps", *EVENT, "--json").stdout
    for page in ("range", "summary"):
        with urlopen(f"{site.url}v1/{page}?t0={SPAN[0]}&t1={SPAN[1]}&dataset=event") as answer:
            assert answer.headers["Freezeframe-Sensors-With-Gaps"] == "2"


def test_a_sensor_with_no_rate_has_a_gap_while_its_gateway_is_away(cluster: Cluster) -> None:
    line = '{"sensor": "breaker", "values": {"open": false}}\n'
    writer = cluster.spawn("write")
    assert writer.stdin and writer.stdout
    print(line, file=writer.stdin, flush=True)
    first = json.loads(writer.stdout.readline())["stamp"]

    def gaps() -> list[Any]:
        return lines(cluster("gaps", first, "now", "--json", "--wait", "60s").stdout)

    pause_process(writer.pid)
    assert eventually(gaps)[0]["sensor"] == "breaker"
    assert "breaker" in cluster("at", "now", "--wait", "60s").stderr
    writer.kill()
    back = json.loads(cluster("write", input=line).stdout)["stamp"]
    assert all(gap["to"] <= back for gap in gaps())
    assert "gaps" not in cluster("at", "now", "--wait", "60s").stderr


def test_an_export_says_who_has_nothing_or_a_hole(event: Cluster, tmp_path: Path) -> None:
    done = event("export", *EVENT, "--out", tmp_path / "text")
    assert "no file for stops" in done.stdout and "no file for starts" in done.stdout
    assert "of 4 sensors, 2 had no record in this span, and 1 had gaps" in done.stderr
    assert "a gap of" in (tmp_path / "text" / "hole.hdr").read_text()
    report = event.json("export", *EVENT, "--out", tmp_path / "json", "--json")
    assert {row["sensor"]: (row["samples"], len(row["gaps"])) for row in report} == {
        "steady": (900, 0), "stops": (0, 1), "starts": (0, 0), "hole": (291, 1)}


def test_a_time_with_no_zone_is_explained_for_an_archive(event: Cluster) -> None:
    at = ("at", "2021-04-03 08:30:15", "--dataset", "event")
    for zone in ("Asia/Tokyo", "America/New_York"):
        assert "--tz UTC" in event(*at, env={"TZ": zone}).stderr
        assert "--tz" not in event(*at, "--tz", "UTC", env={"TZ": zone}).stderr
    assert "--tz" not in event(*at, env={"TZ": "UTC"}).stderr


def openssl(*arguments: object) -> None:
    subprocess.run(["openssl", *map(str, arguments)], check=True, capture_output=True)


def test_anyone_can_check_a_bundle(event: Cluster, freezeframe: Program, tmp_path: Path) -> None:
    bundle, key, other = tmp_path / "bundle", tmp_path / "key.pem", tmp_path / "other.pem"
    openssl("genpkey", "-algorithm", "ed25519", "-out", key)
    openssl("genpkey", "-algorithm", "EC", "-pkeyopt", "ec_paramgen_curve:P-256", "-out", other)
    event("export", *EVENT, "--bundle", bundle, "--sign", key)
    subprocess.run(["sha256sum", "--quiet", "--strict", "-c", "SHA256SUMS"], cwd=bundle, check=True)
    openssl("pkeyutl", "-verify", "-pubin", "-inkey", bundle / "signer.pem", "-rawin", "-in",
            bundle / "SHA256SUMS", "-sigfile", bundle / "SHA256SUMS.sig")
    assert (bundle / "records.csv").read_text() == event("range", *EVENT, "--format", "csv").stdout
    assert (bundle / "gaps.jsonl").read_text() == event("gaps", *EVENT, "--json").stdout
    assert Record(bundle / "comtrade" / "steady.cfg").values["volts"] == list(range(101, 1001))
    catalogue = json.loads((bundle / "catalogue.json").read_text())
    assert [(entry["name"], entry["rate"]) for entry in catalogue][0] == ("steady", 10)

    assert event.json("verify", "--bundle", bundle, "--json")["store_checked"]
    alone = freezeframe.json("verify", "--bundle", bundle, "--key", key, "--json")
    assert alone["signer_checked"] and not alone["store_checked"]
    assert "not by" in freezeframe("verify", "--bundle", bundle, "--key", other, expect=7).stderr
    assert "exists already" in event("export", *EVENT, "--bundle", bundle, expect=8).stderr
    second = tmp_path / "second"
    event("export", *EVENT, "--bundle", second, "--sign", other)
    openssl("dgst", "-sha256", "-verify", second / "signer.pem", "-signature",
            second / "SHA256SUMS.sig", second / "SHA256SUMS")

    event.down()
    assert "not checked against the store" in freezeframe("verify", "--bundle", bundle).stdout
    assert "Its files are whole" in event("verify", "--bundle", bundle, expect=5).stderr
    freezeframe("verify", "--bundle", bundle, "--cluster", event.file, expect=5)


def test_each_record_names_its_sensor(trio: Cluster, tmp_path: Path) -> None:
    names = [f"{'opcua,' * 20}/{point}" for point in ("breaker", "isolator")] + ["tagged", "plain"]
    trio("sensors", "tagged", "--add", "v", "--tag", "station=north")
    start = now()
    write(trio, *map(record, names))
    trio("export", start, "now", "--bundle", tmp_path / "b", "--wait", "60s")
    named = []
    for cfg in (tmp_path / "b/comtrade").glob("*.cfg"):
        first = cfg.with_suffix(".hdr").read_text().splitlines()[0]
        named.append(first[8:] if first.startswith("sensor: ") else cfg.read_text().split(",")[0])
    assert sorted(named) == sorted(names)
    assert trio.json("verify", "--bundle", tmp_path / "b", "--json")["store_checked"]


def test_a_bundle_of_format_1_verifies_for_ever(freezeframe: Program, tmp_path: Path) -> None:
    """Never remake it: when the format changes, add another."""
    shutil.unpack_archive(Path(__file__).parent / "old_data" / "bundle-1.tar.xz", tmp_path)
    report = freezeframe.json("verify", "--bundle", tmp_path / "evidence", "--json", "--key",
                              tmp_path / "public.pem")
    assert (report["records"], report["files"]) == (600, 14) and report["revision"]


def test_any_change_to_a_bundle_is_found(event: Cluster, freezeframe: Program,
                                         tmp_path: Path) -> None:
    bundle, key = tmp_path / "bundle", tmp_path / "key.pem"
    openssl("genpkey", "-algorithm", "ed25519", "-out", key)
    event("export", *EVENT, "--bundle", bundle, "--sign", key)
    files = [path for path in bundle.rglob("*") if path.is_file()]
    assert len(files) > 10
    for path in files:
        whole = path.read_bytes()
        middle = len(whole) // 2
        flipped = whole[:middle] + bytes([whole[middle] ^ 1]) + whole[middle + 1:]
        for changed in (flipped, whole[:-1], whole + b"\n"):
            path.write_bytes(changed)
            freezeframe("verify", "--bundle", bundle, expect=7)
        path.unlink()
        assert path.name in freezeframe("verify", "--bundle", bundle, expect=7).stderr
        path.write_bytes(whole)
    (bundle / "comtrade" / "more.cfg").touch()
    assert "more.cfg" in freezeframe("verify", "--bundle", bundle, expect=7).stderr


@pytest.mark.parametrize("name, old, new", [
    ("records.csv", b",150\n", b",151\n"), ("comtrade/steady.cfg", b"1,1,P", b"9,1,S"),
    ("gaps.jsonl", b"08:30:19.9", b"08:31:19.9"), ("catalogue.json", b"steady", b"other")])
def test_the_store_finds_a_change_whose_sums_were_mended(
        event: Cluster, freezeframe: Program, tmp_path: Path, name: str, old: bytes,
        new: bytes) -> None:
    bundle = tmp_path / "bundle"
    event("export", *EVENT, "--bundle", bundle)
    before = (bundle / name).read_bytes()
    (bundle / name).write_bytes(after := before.replace(old, new))
    manifest = bundle / "SHA256SUMS"
    manifest.write_text(manifest.read_text().replace(hashlib.sha256(before).hexdigest(),
                                                     hashlib.sha256(after).hexdigest()))
    freezeframe("verify", "--bundle", bundle)
    assert name in event("verify", "--bundle", bundle, expect=7).stderr


def test_a_bundle_still_matches_the_store_after_more_late_records(cluster: Cluster,
                                                                  tmp_path: Path) -> None:
    def write_late(second: int) -> None:
        line = {"sensor": "north", "time": f"2021-04-03T08:30:{second}Z", "values": {"v": second}}
        cluster("write", input=json.dumps(line), expect=9)

    write_late(20)
    cluster("export", *SPAN, "--with-late", "--bundle", tmp_path / "bundle", "--wait", "60s")
    write_late(21)
    report = cluster.json("verify", "--bundle", tmp_path / "bundle", "--json", "--wait", "60s")
    assert report["store_checked"] and report["records"] == 1


def test_an_interrupted_bundle_is_never_taken_for_a_whole_one(
        cluster: Cluster, freezeframe: Program, tmp_path: Path) -> None:
    path = tmp_path / "long.csv"
    path.write_text("time,sensor,v\n" + "".join(
        f"{START + 11 + row // 300},s{row % 300},{row}\n" for row in range(24_000)))
    cluster("import", path, "--dataset", "event")
    out = tmp_path / "out"
    out.mkdir()
    for files_first in (0, 30, 300):
        exporter = cluster.spawn("export", *EVENT, "--bundle", out / "bundle")
        while exporter.poll() is None and sum(len(f) for *_, f in os.walk(out)) <= files_first:
            pass
        exporter.kill()
        eventually(lambda: exporter.poll() is not None)
        for left in out.iterdir():
            whole = freezeframe("verify", "--bundle", left, expect=None).returncode == 0
            assert whole or left.name != "bundle"
            assert not whole or len(list(left.glob("comtrade/*.cfg"))) == 300
            shutil.rmtree(left)


def test_a_hold_keeps_a_future_record_of_its_span(trio: Cluster, tmp_path: Path) -> None:
    trio("sensors", "relay", "--add", "v", "--rate", 10)
    save(trio, "relay")
    assert verdict(trio, record("relay", time=(ahead := now(8)))) == "future"
    sleep_until(ahead, plus_s=1)
    span = shifted(ahead, -10**9), save(trio, "relay")
    trio("export", *span, "--bundle", tmp_path / "bundle", "--wait", "60s")
    trio("hold", "add", *span, "--why", "a trip")
    trio("dataset", "set", "live", "--retention", "2s", "--yes")
    listed = trio("late", *span, "--all", "--json").stdout
    eventually(lambda: digests(trio, shifted(span[0], -10**9)) == [EXPIRED] * 3)
    assert trio("late", *span, "--all", "--json").stdout == listed != ""
    trio("verify", "--bundle", tmp_path / "bundle", "--cluster", trio.file)
