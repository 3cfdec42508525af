"""A past answer keeps its bytes whatever becomes of the catalogue, and `audit` says who did it."""

import json
import threading
from collections.abc import Callable
from typing import Any

from harness import Cluster, eventually
from python_package import freezeframe as ff
from served import Site
from usage import now

LONG = ("--wait", "60s")


def save(cluster: Cluster, sensor: str, **values: Any) -> str:
    line = json.dumps({"sensor": sensor, "values": values or {"tripped": True}})
    return str(cluster.json("write", input=line)["stamp"])


def rename(cluster: Cluster, old: str, new: str) -> None:
    cluster.run("sensors", old, "--rename", new)


def shown(cluster: Cluster, at: str, *options: str) -> dict[str, Any]:
    records = cluster.json("at", at, "--json", *LONG, *options)["records"]
    return {record["sensor"]: record for record in records}


def changes(cluster: Cluster, what: str) -> list[dict[str, Any]]:
    return [each for each in cluster.json("audit", "--json")["changes"] if each["what"] == what]


def test_every_read_keeps_its_bytes_when_names_tags_and_rates_change(cluster: Cluster) -> None:
    cluster.run("sensors", "north", "--add", "tripped:bool", "--rate", 1000, "--tag", "bay=7")
    start = save(cluster, "south", tripped=False)
    save(cluster, "north", tripped=False)
    save(cluster, "north")
    end = save(cluster, "south")
    site, store = Site(cluster), ff.connect(cluster.file)

    def answers() -> list[object]:
        spans = [(name, start, end) for name in ("range", "summary", "events")]
        given: list[object] = [
            cluster.run(*read, *selection, "--format", form, *LONG).stdout
            for read in (("at", end), *spans)
            for selection in ((), ("--sensors", "north"), ("--tag", "bay=7"))
            for form in ("table", "csv", "json")]
        given += [site.get(page, t0=start, t1=end, format="csv", wait="60s")
                  for page in ("range", "summary", "events")]
        given.append(site.get("at", t=end, sensors="n*", wait="60s"))
        tables = [store.at(end), store.range(start, end, sensors="north").load(),
                  store.summary(start, end), store.events(start, end)]
        return given + [table.to_pandas().to_csv() for table in tables]

    before = answers()
    assert shown(cluster, end)["north"]["state"] == "stale"
    for old, new in (("north", "spare"), ("south", "north"), ("spare", "south")):
        rename(cluster, old, new)
    cluster.run("sensors", "south", "--add", "tripped:bool", "--rate", 0.001, "--tag", "bay=8")
    save(cluster, "newcomer", volts=1)
    assert answers() == before
    for options in ((end, "--current-names"), ("now",)):
        picture = shown(cluster, *options)
        assert picture["north"]["stamp"] == end and picture["south"]["state"] == "ok"
        assert list(shown(cluster, *options, "--tag", "bay=8")) == ["south"]


def test_a_name_that_did_not_exist_then_is_refused_with_the_remedy(cluster: Cluster) -> None:
    save(cluster, "other")
    at = save(cluster, "relay")
    rename(cluster, "relay", "feeder")
    for globs in (["feeder"], ["feed*"], ["none", "feeder"]):
        selection = [word for glob in globs for word in ("--sensors", glob)]
        assert "--current-names" in cluster.run("at", at, *selection, *LONG, expect=1).stderr
        assert "feeder" in shown(cluster, at, *selection, "--current-names")


def test_a_name_that_is_given_later_refuses_no_read_that_was_answered(cluster: Cluster) -> None:
    save(cluster, "bay-1")
    at = save(cluster, "spare")
    selection = ("--sensors", "bay-1", "--sensors", "bay-2")
    before = shown(cluster, at, *selection)
    rename(cluster, "spare", "bay-2")
    assert shown(cluster, at, *selection) == before and list(before) == ["bay-1"]
    assert "--current-names" in cluster.run("at", at, *selection, *LONG).stderr


def test_pictures_taken_during_renames_and_a_failover_never_change(
        make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(groups=2)
    for name in ("a-0", "b-0"):
        save(cluster, name)
    watch = cluster.spawn("watch", "--every", "5ms", "--json")
    assert watch.stdout is not None
    lines = [watch.stdout.readline()]
    follower = threading.Thread(target=lambda: lines.extend(watch.stdout or ()))
    follower.start()
    for number in range(6):
        if number == 3:
            cluster.kill(0)
        for side in "ab":
            rename(cluster, f"{side}-{number}", f"{side}-{number + 1}")
    eventually(lambda: '"b-6"' in lines[-1])
    watch.kill()
    follower.join()
    store = ff.connect(cluster.file)
    instants = {each["after"]: each["in_force_after"] for each in changes(cluster, "name")}
    for picture in map(json.loads, lines[:-1]):
        names = [record["sensor"] for record in picture["records"]]
        assert list(store.at(picture["at"], wait="60s").to_pandas().sensor) == names
        for side, name in zip("ab", names):
            done = sum(new[0] == side and after < picture["at"] for new, after in instants.items())
            assert name == f"{side}-{done}"


def test_a_retired_sensor_leaves_pictures_a_retention_later_and_no_earlier_one_changes(
        cluster: Cluster) -> None:
    cluster.run("dataset", "set", "live", "--retention", "1s", "--yes")
    cluster.run("hold", "add", "now", "now+1h", "--why", "so that the test can look back")
    for name in ("relay", "typo-1", "typo-2"):
        first = save(cluster, name)
    cluster.run("sensors", "typo-2", "--move-to", 1)
    save(cluster, "typo-2")
    store = ff.connect(cluster.file)  # Its catalogue will be old.

    def names(at: str) -> list[str]:
        assert list(store.at(at, wait="60s").to_pandas().sensor) == list(shown(cluster, at))
        return list(shown(cluster, at))

    cluster.run("sensors", "typo-*", "--retire")
    retired = changes(cluster, "service")[0]["when"]
    eventually(lambda: list(shown(cluster, "now")) == ["relay"])
    gone = save(cluster, "relay")
    assert names(gone) == ["relay"]
    assert list(shown(cluster, gone, "--sensors", "typo-1")) == ["typo-1"]
    assert list(shown(cluster, gone, "--channels", "tripped")) == ["relay"]
    assert "typo-2" in cluster.run("range", first, gone, "--format", "csv").stdout
    cluster.run("sensors", "typo-1", "--restore")
    assert names(save(cluster, "relay")) == ["relay", "typo-1"]
    assert names(gone) == ["relay"] and names(retired) == ["relay", "typo-1", "typo-2"]


def test_a_long_table_widens_at_the_same_rows_however_it_was_paged(cluster: Cluster) -> None:
    """Pages end elsewhere on each replica, so columns may widen only at fixed rows."""
    lines = [json.dumps({"sensor": "relay", "values": {"n": 10.0 ** (n // 1500)}})
             for n in range(9000)]
    end = json.loads(cluster.run("write", input="\n".join(lines)).stdout.splitlines()[-1])["stamp"]
    rows = cluster.run("range", "now-1h", end, *LONG).stdout.splitlines()
    widths = [row.replace("lifted", "untimed").index("untimed") for row in rows[1:]]
    changed = [n + 1 for n in range(1, len(widths)) if widths[n] != widths[n - 1]]
    assert changed and all(line % 1024 == 0 for line in changed)


def test_a_name_changes_only_once_its_group_is_back(cluster: Cluster) -> None:
    save(cluster, "north")
    before = save(cluster, "south")
    for node in (3, 4, 5):
        cluster.kill(node)
    waiting = cluster.spawn("sensors", "south", "--rename", "new")
    assert eventually(lambda: changes(cluster, "name"))[0]["in_force_after"] is None
    rename(cluster, "north", "other")
    assert list(shown(cluster, save(cluster, "other"), "--sensors", "other")) == ["other"]
    cluster.up()
    waiting.wait()
    assert list(shown(cluster, "now")) == ["other", "new"]
    assert list(shown(cluster, before)) == ["north", "south"]


def test_audit_says_who_changed_what_and_when(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(groups=1, tls=True)
    cluster.env.pop("SUDO_USER", None)
    cluster.env["USER"] = "night-shift"
    start = save(cluster, "relay")
    rename(cluster, "relay", "feeder")
    cluster.run("sensors", "feeder", "--add", "tripped:bool", "--rate", 50)
    cluster.run("dataset", "set", "live", "--retention", "7d")
    cluster.run("hold", "add", start, "now", "--why", "the storm")
    cluster.run("hold", "drop", 1)
    cluster.run("dataset", "create", "trial")
    cluster.run("dataset", "drop", "trial", "--yes")
    end = save(cluster, "feeder")
    listed = [each for each in cluster.json("audit", "--json")["changes"] if each["when"] > start]
    held = listed[3]["after"]
    assert held.startswith(start) and held.endswith("the storm")
    assert [tuple(each[key] for key in ("dataset", "what", "subject", "before", "after"))
            for each in listed] == [
        ("live", "name", "relay", "relay", "feeder"), ("live", "rate", "feeder", "none", "50"),
        ("live", "retention", None, "forever", "7d"), ("live", "hold", "hold 1", None, held),
        ("live", "hold", "hold 1", held, None), ("trial", "dataset", None, None, "created"),
        ("trial", "dataset", None, None, "dropped")]
    assert listed[0]["when"] <= listed[0]["in_force_after"] < end
    for each in listed:
        assert each["certificate"] and "night-shift@" in each["who"] and each["when"] < end
    assert "dropped" in cluster.run("audit", "--dataset", "trial").stdout


def test_a_sensor_that_joins_a_class_later_spoils_no_read_of_it(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--class", "slow", "--lateness", "50ms")
    trio("write", input='{"sensor": "a", "values": {"x": 1, "v": 1, "w": 3}}')
    trio("write", "--class", "slow", input='{"sensor": "b", "values": {"v": 2}}')
    reads = [(kind, "@1", now(), "--class", "slow", "--wait", "60s", "--json", *more)
             for kind in ("range", "summary")
             for more in [("--alias", "q=?"), ("--derive", "w = v * 2")]]
    before = [trio(*read).stdout for read in reads]
    trio("sensors", "a", "--move-to-class", "slow")
    assert all(before) and [trio(*read).stdout for read in reads] == before
