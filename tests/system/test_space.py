"""Getting out of a full disk, deleting history on purpose, and what idle archives cost."""

import contextlib
import json
import shutil
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from disks import MB, fill, make_room, small_disks
from harness import Cluster, eventually
from nodes import page
from served import Site


@pytest.fixture
def small(tmp_path: Path) -> Iterator[Cluster]:
    """One group, whose three nodes share a disk of 256 MB."""
    disk = tmp_path / "disk"
    with (small_disks({disk: 256}),
          contextlib.closing(Cluster(disk / "cluster", groups=1)) as cluster):
        cluster.up()
        for node in cluster.nodes:
            eventually((cluster.data_dir(node) / ".ballast").exists)
        yield cluster


def write(cluster: Cluster, value: int, dataset: str = "live") -> str:
    line = json.dumps({"sensor": "bus", "values": {"v": value}})
    return str(cluster.json("write", "--dataset", dataset, input=line)["stamp"])


def import_archive(cluster: Cluster, name: str, value: int = 1) -> None:
    file = cluster.dir / "relay.csv"
    file.write_text(f"time,v\n2020-01-01T00:00:00Z,{value}\n2020-01-01T00:00:01Z,{value}\n")
    cluster.run("import", file, "--dataset", name)


def archived_value(cluster: Cluster, name: str, *more: object) -> int:
    picture = cluster.json("at", "2020-01-01T00:00:02Z", "--dataset", name, "--format", "json",
                           "--wait", "60s", *more)
    return int(picture["records"][0]["values"]["v"])


def held_by_disk(cluster: Cluster) -> bool:
    return bool((cluster.json("status", "--json")["held_by"] or {}).get("kind") == "disk")


def retention_of_live(cluster: Cluster) -> str:
    datasets = cluster.json("dataset", "list", "--json")["datasets"]
    return str(next(each["retention"] for each in datasets if each["name"] == "live"))


def test_a_retention_frees_a_disk_that_stalled_the_frontier(small: Cluster) -> None:
    fill(small.dir, leaving=110 * MB)
    scenario = small.dir / "load.toml"
    scenario.write_text('readers = []\n[cluster]\ngroups = 1\ngateways = 1\n'
                        '[[sensors]]\nname = "pmu"\ncount = 100\nrate = 1000.0\n')
    small.spawn("simulate", scenario, "--seconds", 600)
    eventually(lambda: held_by_disk(small), timeout=120)
    stalled_at = small.json("status", "--json")["frontier"]
    code, why = page(small, 0, "/healthz")
    assert code == 503 and "disk is full" in why
    assert 'freezeframe_disk_full{group="0"} 1' in page(small, 0, "/metrics")[1]

    # It is longer than all the history, so only a retention that follows the clock frees anything.
    uptime = time.time() - scenario.stat().st_mtime
    small.run("dataset", "set", "live", "--retention", f"{int(uptime) + 1}s", "--yes")
    eventually(lambda: small.run("at", stalled_at, expect=None).returncode == 4, timeout=180)
    assert small.json("status", "--json")["frontier"] > stalled_at


def test_the_catalogue_can_change_when_something_else_took_the_last_byte(small: Cluster) -> None:
    import_archive(small, "old")
    stamp = write(small, 1)
    site = Site(small)
    fill(small.dir, leaving=0)
    eventually(lambda: held_by_disk(small))
    eventually(lambda: (answer := site.request("/healthz"))[0] == 503 and b"full" in answer[1])
    eventually(lambda: not any((small.data_dir(n) / ".ballast").exists() for n in small.nodes)
               or shutil.disk_usage(small.dir).free >= 4 * MB)
    small.run("hold", "add", stamp, stamp, "--why", "fault")
    small.run("dataset", "set", "live", "--retention", "1h")
    small.run("dataset", "drop", "old", "--yes")
    make_room(small.dir)
    eventually(lambda: page(small, 0, "/healthz")[0] == 200 and not held_by_disk(small))
    write(small, 2)


def test_a_retention_that_deletes_at_once_needs_consent(cluster: Cluster) -> None:
    cluster.run("dataset", "set", "live", "--retention", "1d")
    stamp = write(cluster, 1)
    cluster.run("dataset", "set", "live", "--retention", "1h")
    time.sleep(0.3)
    refusal = cluster.run("dataset", "set", "live", "--retention", "100ms", expect=8).stderr
    assert "the 1 records of 'live'" in refusal and "--yes" in refusal
    assert retention_of_live(cluster) == "1h"
    cluster.run("dataset", "set", "live", "--retention", "100ms", "--yes")
    eventually(lambda: cluster.run("at", stamp, expect=None).returncode == 4)


def test_a_deletion_that_reported_failure_never_happens(cluster: Cluster) -> None:
    import_archive(cluster, "event")
    stamp = write(cluster, 1)
    cluster.run("hold", "add", stamp, stamp, "--why", "fault")
    with cluster.paused(1), cluster.paused(2):
        commands = [cluster.spawn(*words.split()) for words in (
            "dataset set live --retention 1s --yes", "hold drop 1", "dataset drop event --yes")]
        for command in commands:
            _, error = command.communicate()
            assert command.returncode == 5 and "nothing was changed" in error
            assert "waits for nodes 1 and 2" in error
    cluster.run("dataset", "set", "live", "--max-skew", "200ms")  # It follows any that was queued.
    assert retention_of_live(cluster) == "forever"
    assert len(cluster.json("hold", "list", "--json")["holds"]) == 1
    assert archived_value(cluster, "event") == 1


def test_a_saved_retention_is_no_failure_while_a_group_is_down(cluster: Cluster) -> None:
    for node in (3, 4, 5):
        cluster.kill(node)
    done = cluster.run("dataset", "set", "live", "--retention", "1h", "--yes")
    assert "saved" in done.stderr and retention_of_live(cluster) == "1h"


def test_drop_deletes_the_files_even_of_a_node_that_was_down(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(groups=1)
    import_archive(cluster, "event", 1)
    assert "--yes" in cluster.run("dataset", "drop", "event", expect=8).stderr
    cluster.kill(2)
    assert "node 2" in cluster.run("dataset", "drop", "event", "--yes").stderr
    folders = [cluster.data_dir(node) / "group-1" for node in cluster.nodes]
    assert [folder.exists() for folder in folders] == [False, False, True]
    cluster.down()
    cluster.up()
    eventually(lambda: not any(folder.exists() for folder in folders))
    assert cluster.run("at", "@0", "--dataset", "event", expect=None).returncode != 0
    import_archive(cluster, "event", 2)
    assert archived_value(cluster, "event") == 2
    assert cluster.json("status", "--json")["warnings"] == []


def test_a_hold_forbids_a_drop_and_old_clients_miss_the_next_dataset(cluster: Cluster) -> None:
    cluster.run("dataset", "create", "west")
    stamp = write(cluster, 1, "west")
    cluster.run("hold", "add", stamp, stamp, "--why", "line 7", "--dataset", "west")
    assert "line 7" in cluster.run("dataset", "drop", "west", "--yes", expect=8).stderr
    cluster.run("hold", "drop", 1, "--dataset", "west")

    writer = cluster.spawn("write", "--dataset", "west")
    watcher = cluster.spawn("watch", "--every", "50ms", "--dataset", "west", "--format", "json")
    assert writer.stdin and writer.stdout and watcher.stdout
    print('{"sensor": "bus", "values": {"v": 2}}', file=writer.stdin, flush=True)
    assert json.loads(writer.stdout.readline())["status"] == "saved"
    watcher.stdout.readline()
    cluster.run("dataset", "drop", "west", "--yes")
    cluster.run("dataset", "create", "west")
    write(cluster, 3, "west")
    answers, error = writer.communicate('{"sensor": "bus", "values": {"v": 4}}\n')
    assert writer.returncode != 0 and '"saved"' not in answers and "dropped" in answers + error
    pictures, error = watcher.communicate()
    assert watcher.returncode != 0 and "dropped" in error and '"v":3' not in pictures
    records = cluster.run("range", "@0", "now", "--dataset", "west", "--format", "json").stdout
    assert [json.loads(line)["values"]["v"] for line in records.splitlines()] == [3]


def messages_sent(cluster: Cluster) -> float:
    lines = page(cluster, 2, "/metrics")[1].splitlines()
    return next(float(line.split()[1]) for line in lines
                if line.startswith("freezeframe_sent_messages_total"))


def test_finished_archives_fall_silent_and_still_heal(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(groups=1)
    for number in range(30):
        import_archive(cluster, f"event-{number}", number)

    def messages_a_second() -> float:
        before, began = messages_sent(cluster), time.monotonic()
        time.sleep(1)
        return (messages_sent(cluster) - before) / (time.monotonic() - began)

    # Heartbeats alone would be 40 a second for each archive.
    eventually(lambda: messages_a_second() < 30 * 40 / 4)
    cluster.wipe(2)
    cluster.up()
    eventually(lambda: "freezeframe_finished_archives 30\n" in page(cluster, 2, "/metrics")[1])
    cluster.kill(0)
    for number in (0, 17, 29):
        assert archived_value(cluster, f"event-{number}", "--replica", 2) == number
