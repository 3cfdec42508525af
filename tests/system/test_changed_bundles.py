"""The store vouches for every genuine bundle, and for none that was changed."""

import hashlib
import json
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import Cluster, eventually, pause_process
from usage import import_text, write


def verify(cluster: Cluster, bundle: Path, default: str = "none.toml") -> int:
    """With `--cluster`, while $FREEZEFRAME_CLUSTER names `default`."""
    done = cluster("verify", "--bundle", bundle, "--cluster", cluster.file, expect=None,
                   env={"FREEZEFRAME_CLUSTER": str(cluster.dir / default)}, timeout=300)
    print(done.stdout, done.stderr)
    return done.returncode


def write_manifest(bundle: Path) -> None:
    files = sorted(file for file in bundle.rglob("*")
                   if file.is_file() and file.name != "SHA256SUMS")
    (bundle / "SHA256SUMS").write_text("".join(
        f"{hashlib.sha256(file.read_bytes()).hexdigest()}  {file.relative_to(bundle)}\n"
        for file in files))


def edit(file: Path, how: Callable[[str], str]) -> None:
    file.write_text(how(file.read_text() if file.exists() else ""))


def set_heading(bundle: Path, **fields: object) -> None:
    edit(bundle / "bundle.json", lambda old: json.dumps(json.loads(old) | fields))


def add_gap(bundle: Path, sensor: str, start: str, end: str) -> None:
    gap = {"sensor": sensor, "from": f"{start}.000000000Z", "to": f"{end}.000000000Z"}
    edit(bundle / "gaps.jsonl", lambda old: old + json.dumps(gap, separators=(",", ":")) + "\n")


def value_and_cluster(bundle: Path) -> None:
    edit(bundle / "records.csv", lambda old: old.replace("2140", "140"))
    set_heading(bundle, cluster="another")


def false_gap(bundle: Path) -> None:
    add_gap(bundle, "ct", "2027-01-01T00:00:00", "2027-01-02T00:00:00")


def second_catalogue_entry(bundle: Path) -> None:
    edit(bundle / "catalogue.json", lambda old: "%s,%s\n]\n" % (
        old[:-2], old.splitlines()[0][1:].replace('"unit":"A"', '"unit":"kA"')))


def count_of_records(bundle: Path) -> None:
    set_heading(bundle, records=7)


def notes_of_a_header(bundle: Path) -> None:
    (bundle / "comtrade" / "ct.hdr").write_text("no gaps\r\n")


def added_file(bundle: Path) -> None:
    (bundle / "records-2.csv").write_text("x")
    set_heading(bundle, files=8)


def added_link(bundle: Path) -> None:
    (bundle / "comtrade" / "more").symlink_to(bundle.parent / "cluster-0")


def deep_json(bundle: Path) -> None:
    (bundle / "bundle.json").write_text('{"format":' + "[" * 10**6 + "]" * 10**6 + "}")


@pytest.mark.parametrize("change", [
    value_and_cluster, false_gap, second_catalogue_entry, count_of_records, notes_of_a_header,
    added_file, added_link, deep_json])
def test_a_changed_bundle_is_refused(
        trio: Cluster, tmp_path: Path, change: Callable[[Path], None]) -> None:
    write(trio, {"sensor": "ct", "values": {"i": 2140}, "units": {"i": "A"}})
    trio("export", "now-1m", "now", "--bundle", bundle := tmp_path / "bundle", "--wait", "60s")
    assert verify(trio, bundle) == 0

    change(bundle)
    write_manifest(bundle)
    assert verify(trio, bundle, trio.file.name if change is value_and_cluster else "none.toml") > 0


def test_a_count_that_is_no_whole_number_is_damage(trio: Cluster, tmp_path: Path) -> None:
    write(trio, {"sensor": "ct", "values": {"i": 2140}})
    trio("export", "now-1m", "now", "--bundle", bundle := tmp_path / "bundle", "--wait", "60s")
    set_heading(bundle, records=1.6e128)
    write_manifest(bundle)
    assert "bundle.json is damaged" in trio("verify", "--bundle", bundle, expect=7).stderr


def test_a_gap_that_never_was_is_a_mismatch(trio: Cluster, tmp_path: Path) -> None:
    text = "time,amps\n" + "".join(f"2020-01-01T00:00:0{n}Z,{n}\n" for n in range(9))
    import_text(trio, "relay.csv", text, "--dataset", "shot")
    trio("export", "2019-12-31T23:59:59Z", "2020-01-01T00:00:08Z", "--dataset", "shot", "--bundle",
         bundle := tmp_path / "bundle")
    add_gap(bundle, "relay", "2020-01-01T00:00:02", "2020-01-01T00:00:07")
    write_manifest(bundle)
    assert verify(trio, bundle) == 7


def test_a_bundle_of_40_000_sensors_verifies(trio: Cluster, tmp_path: Path) -> None:
    values = dict.fromkeys("va vb vc ia ib ic hz rocof".split(), 1)
    answers = write(trio, *({"sensor": f"north/pmu-{n:05}", "values": values,
                             "tags": {"site": "north"}} for n in range(40_000)),
                    args=["--wait", "60s"])
    assert {each["status"] for each in answers} == {"saved"}
    trio("export", "now-10m", "now", "--bundle", tmp_path / "bundle", "--wait", "60s", timeout=300)
    assert verify(trio, tmp_path / "bundle") == 0


def test_the_silences_of_a_sensor_with_no_rate_are_compared_both_ways(
        trio: Cluster, tmp_path: Path) -> None:
    line = '{"sensor": "breaker", "values": {"open": false}}\n'
    first = json.loads(trio("write", input=line).stdout)["stamp"]
    writer = trio.spawn("write")
    assert writer.stdin and writer.stdout
    print(line, file=writer.stdin, flush=True)
    second = json.loads(writer.stdout.readline())["stamp"]
    trio("export", "now-5m", second, "--bundle", quiet := tmp_path / "quiet", "--wait", "60s")
    assert verify(trio, quiet) == 0
    gap = {"sensor": "breaker", "from": first, "to": second}
    (quiet / "gaps.jsonl").write_text(json.dumps(gap, separators=(",", ":")) + "\n")
    write_manifest(quiet)
    assert "what the store lacks" in trio("verify", "--bundle", quiet, expect=7).stderr

    pause_process(writer.pid)
    eventually(lambda: trio("gaps", second, "now", "--json", "--wait", "60s").stdout)
    trio("export", first, "now", "--bundle", silent := tmp_path / "silent", "--wait", "60s")
    trio("export", first, "now", "--bundle", named := tmp_path / "named", "--wait", "60s",
         "--current-names")
    writer.kill()
    trio("write", input=line)
    trio("sensors", "breaker", "--retire")
    assert verify(trio, named) == 0
    assert trio.json("verify", "--bundle", silent, "--json")["gaps_unconfirmed"] == 0
    (silent / "gaps.jsonl").write_text("")
    write_manifest(silent)
    assert "lacks what the store has" in trio("verify", "--bundle", silent, expect=7).stderr


def test_a_sensor_that_had_not_reported_may_be_listed_as_the_store_has_it(
        trio: Cluster, tmp_path: Path) -> None:
    """Version 0.2.0 listed it."""
    write(trio, {"sensor": "ct", "values": {"i": 2140}, "units": {"i": "A"}})
    trio("export", "now-1m", "now", "--bundle", bundle := tmp_path / "bundle", "--wait", "60s")
    write(trio, {"sensor": "later", "values": {"i": 1}, "units": {"i": "A"}})
    [entry] = json.loads((bundle / "catalogue.json").read_text())
    for name, code in [("later", 0), ("forged", 7)]:
        entries = [entry, entry | {"name": name, "id": 1, "records": 0}]
        (bundle / "catalogue.json").write_text("[" + ",".join(
            json.dumps(each, separators=(",", ":")) + "\n" for each in entries) + "]\n")
        write_manifest(bundle)
        assert verify(trio, bundle) == code


def test_a_bundle_of_current_names_verifies_after_they_change(trio: Cluster,
                                                              tmp_path: Path) -> None:
    answers = write(trio, *({"sensor": name, "values": {"i": 2140}} for name in ("ct", "vt")))
    end = max(answer["stamp"] for answer in answers)
    trio("sensors", "ct", "--rename", "north/ct")
    trio("export", "now-5m", end, "--sensors", "north/*", "--current-names", "--bundle",
         bundle := tmp_path / "bundle", "--wait", "60s")
    for old, new in [("vt", "north/vt"), ("north/ct", "south/ct")]:
        trio("sensors", old, "--rename", new)
        assert verify(trio, bundle) == 0
    edit(bundle / "records.csv", lambda old: old.replace("2140", "140"))
    write_manifest(bundle)
    assert verify(trio, bundle) == 7


def test_a_silence_is_confirmed_after_later_ones(trio: Cluster, tmp_path: Path) -> None:
    trio("sensors", *(f"s{n}" for n in range(2500)), "--add", "v")

    def write_and_die() -> None:
        writer = trio.spawn("write", "--wait", "60s")
        assert writer.stdin and writer.stdout
        for first in range(0, 2500, 100):
            for n in range(first, first + 100):
                print(json.dumps({"sensor": f"s{n}", "values": {"v": 1}}), file=writer.stdin)
            writer.stdin.flush()
            answers = [json.loads(writer.stdout.readline()) for _ in range(100)]
        writer.kill()
        stamp = answers[-1]["stamp"]
        eventually(lambda: trio("gaps", stamp, "now", "--sensors", "s2499", "--json", "--wait",
                                "60s").stdout)

    write_and_die()
    trio("export", "now-5m", "now", "--sensors", "s0", "--bundle", bundle := tmp_path / "bundle",
         "--wait", "60s")
    write_and_die()
    write_and_die()
    report = trio.json("verify", "--bundle", bundle, "--json", "--cluster", trio.file)
    assert report["store_checked"] and report["gaps_unconfirmed"] == 0
    assert (bundle / "gaps.jsonl").read_text()


def test_a_bundle_of_current_names_verifies_after_a_rate_changes_again(trio: Cluster,
                                                                       tmp_path: Path) -> None:
    stamps = [write(trio, {"sensor": "ct", "values": {"i": 1}})[0]["stamp"] for _ in range(3)]
    trio("sensors", "ct", "--add", "i", "--rate", 1000)
    trio("export", stamps[0], stamps[2], "--current-names", "--bundle",
         bundle := tmp_path / "bundle", "--wait", "60s")
    assert (bundle / "gaps.jsonl").read_text()
    trio("sensors", "ct", "--add", "i", "--rate", 0.01)
    assert verify(trio, bundle) == 0


def test_a_bundle_that_guards_no_apostrophe_verifies(trio: Cluster, tmp_path: Path) -> None:
    """Releases up to 0.4 printed `'=a` as they did `=a`."""
    stamp = write(trio, {"sensor": "'=a", "values": {"i": 1}})[0]["stamp"]
    trio("export", "now-5m", stamp, "--bundle", bundle := tmp_path / "bundle", "--wait", "60s")
    assert "''=a" in (bundle / "records.csv").read_text() and verify(trio, bundle) == 0
    edit(bundle / "records.csv", lambda old: old.replace("''=a", "'=a"))
    write_manifest(bundle)
    assert verify(trio, bundle) == 7
    edit(bundle / "bundle.json", lambda old: old.replace('  "guards_apostrophes": true,\n', ""))
    write_manifest(bundle)
    assert verify(trio, bundle) == 0
