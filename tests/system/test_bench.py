"""`bench`, `simulate` and `demo` on real processes, at loads that two busy cores can hold."""

import json
import os
import signal
import socket
from operator import attrgetter
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

import pytest
from harness import OWN_NUMBER, PATIENCE_S, ROOT, Cluster, Program, eventually

SMALL = """
warmup = "500ms"
duration = "2s"
[cluster]
groups = 2
gateways = 2
retention = "forever"
{cluster}
[[sensors]]
count = 40
rate = 200.0
{sensors}
{rest}
"""
RECORDS = 2 * 40 * 200


def scenario(folder: Path, rest: str = "", cluster: str = "", sensors: str = "") -> Path:
    path = folder / "scenario.toml"
    path.write_text(SMALL.format(cluster=cluster, sensors=sensors, rest=rest))
    return path


def event(do: str, keys: str = "", lasts: str = "600ms") -> str:
    return f'[[events]]\nat = "400ms"\nfor = "{lasts}"\ndo = "{do}"\n{keys}\n'


def assert_right(report: dict[str, Any]) -> None:
    assert report["failures"] == []
    assert report["wrong_answers"] == report["lost_saved"] == 0
    assert report["checked"] == report["pictures"] > 0


def bench(program: Program, folder: Path, *flags: object, **parts: str) -> dict[str, Any]:
    report: dict[str, Any] = program.json(
        "bench", scenario(folder, **parts), "--dir", folder / "run", "--json", *flags)
    assert_right(report)
    assert list((folder / "run").iterdir()) == []
    return report


def test_a_quiet_run_saves_and_reads_back_every_record(freezeframe: Program,
                                                       tmp_path: Path) -> None:
    report = bench(freezeframe, tmp_path, "--plot", tmp_path / "lag.svg")
    assert (report["nodes"], report["sensors"]) == (6, 40)
    assert report["offered"] == report["saved"] == RECORDS
    assert report["bytes_per_s"] == pytest.approx(38 * report["records_per_s"])
    assert report["pictures"] + report["refused"] == 200
    assert report["read_back_share"] == 1
    assert report["rechecked"] > 0
    assert report["simulator_cpu_cores"] <= report["cpu_cores_of"]["gateways"]
    assert report["node_messages_per_s"] > 100  # A request and an answer for most pictures.
    for figure in ("answer_lag_ms", "stable_lag_ms", "ack_ms"):
        assert 0 < report[figure]["p50"] <= report[figure]["p99"] <= report[figure]["max"]
    assert ElementTree.parse(tmp_path / "lag.svg").getroot().tag.endswith("svg")


@pytest.mark.parametrize("do, keys", [
    ("pause", ""),
    ("stutter", 'stop = "50ms"\nperiod = "100ms"'),
    ("kill", 'target = "rack"'),
    ("power_loss", 'target = "group"\ncount = 3'),
    ("wipe", ""),
    ("old_disk", 'age = "300ms"'),
    ("corrupt", ""),
    ("slow_disk", 'delay = "100ms"'),
    ("disk_full", ""),
    ("slow_link", 'delay = "100ms"'),
    ("narrow_link", "width = 0.3"),
    ("cut", ""),
    ("replace", ""),
])
def test_a_fault_of_replicas_costs_no_record(freezeframe: Program, tmp_path: Path, do: str,
                                             keys: str) -> None:
    report = bench(freezeframe, tmp_path, cluster="spares = 1", rest=event(do, keys))
    assert report["saved"] == RECORDS
    assert report["epoch_changes"] > 0
    assert report["refused_operations"] == []


def test_a_new_group_takes_sensors_under_load(freezeframe: Program, tmp_path: Path) -> None:
    report = bench(freezeframe, tmp_path, "--seconds", 4, cluster="spares = 3",
                   rest=event("add_group"))
    assert report["saved"] == 2 * RECORDS
    assert report["refused_operations"] == []


@pytest.mark.parametrize("do, keys", [
    ("kill", 'target = "gateway"'),
    ("pause", 'target = "gateway"'),
    ("cut", 'target = "gateway"\ndirection = "in"'),
    ("clock_step", 'target = "gateway"\nby = "-50ms"'),
    ("power_loss", 'target = "all"'),
])
def test_a_fault_of_gateways_changes_no_answer(freezeframe: Program, tmp_path: Path, do: str,
                                               keys: str) -> None:
    assert bench(freezeframe, tmp_path, rest=event(do, keys))["saved"] > 0


def test_a_restarted_gateway_reports_its_spool_before_it_is_ready(freezeframe: Program,
                                                                  tmp_path: Path) -> None:
    # One group saves the spooled records while the gateway still waits for the paused one.
    path = tmp_path / "scenario.toml"
    path.write_text("""
duration = "4s"
cluster = {groups = 2, gateways = 1, retention = "forever"}
sensors = [{count = 40, rate = 200.0}]
events = [{at = "500ms", for = "900ms", do = "cut", target = "gateway"},
          {at = "1300ms", for = "400ms", do = "kill", target = "gateway"},
          {at = "1600ms", for = "1s", do = "pause", target = "group", count = 3}]
""")
    assert_right(freezeframe.json("bench", path, "--dir", tmp_path / "run", "--json"))


@pytest.mark.parametrize("direction", ["in", "out"])
def test_a_cut_within_the_grace_costs_no_record(freezeframe: Program, tmp_path: Path,
                                                direction: str) -> None:
    cut = event("cut", f'target = "gateway"\ndirection = "{direction}"', lasts="150ms")
    assert bench(freezeframe, tmp_path, rest=cut)["saved"] == RECORDS


@pytest.mark.parametrize("do, count", [("pause", 1), ("kill", 2), ("cut", 1)])
def test_a_fault_of_collectors_changes_no_picture(freezeframe: Program, tmp_path: Path, do: str,
                                                  count: int) -> None:
    readers = '[[readers]]\n[[readers]]\nsubscribe = true\nrate = 50.0\nwait = "30s"\n'
    report = bench(freezeframe, tmp_path, "--groups", 3, cluster="collectors = 2",
                   rest=readers + event(do, f'target = "collector"\ncount = {count}'))
    assert report["pictures"] + report["refused"] == 300
    assert report["collectors"] == 2


def test_a_standby_misses_nothing(freezeframe: Program, tmp_path: Path) -> None:
    report = bench(freezeframe, tmp_path, cluster="standby = true",
                   rest=event("kill", 'target = "gateway"'))
    assert report["saved"] + report["stored_unacked"] == RECORDS


def test_held_records_are_rejected_as_late_and_no_others(freezeframe: Program,
                                                         tmp_path: Path) -> None:
    report = bench(freezeframe, tmp_path, rest=event("hold", 'target = "pmu-0000*"'))
    assert 0 < report["rejected"]["late"] <= 10 * 120
    assert report["on_time_rejected"] == 0
    assert report["offered"] == RECORDS


READERS_WITH_LATE = """
    [[readers]]
    [[readers]]
    with_late = true
    rate = 20.0
    age = ["0ms", "1s"]
    recheck = 0.5
    [[readers]]
    with_late = true
    rate = 20.0
    kind = "range"
    window = "100ms"
    age = ["0ms", "1s"]
    recheck = 0.5
"""
CHAINS = '[[chains]]\nrate = 100.0\ngap = "2ms"\n'


@pytest.mark.parametrize("chains", ["", CHAINS], ids=["alone", "causes"])
@pytest.mark.parametrize("duplicates", [0.0, 0.1])
def test_late_records_cost_no_others(freezeframe: Program, tmp_path: Path, duplicates: float,
                                     chains: str) -> None:
    cellular = f"""
        [[sensors]]
        name = "cellular"
        count = 40
        rate = 25.0
        timing = "poisson"
        jitter = ["0ms", "100ms"]
        duplicates = {duplicates}
    """
    report = bench(freezeframe, tmp_path, cluster='lateness = "25ms"',
                   rest=cellular + chains + READERS_WITH_LATE)
    assert report["rejected"]["late"] > 0 and report["late_records_checked"] > 0
    assert report["saved"] >= RECORDS
    assert report["missed"] == report["on_time_rejected"] == 0


@pytest.mark.alone
@pytest.mark.parametrize("do, target, chains", [
    ("hold", "pmu-0000*", CHAINS),
    ("kill", "gateway", CHAINS),
    ("cut", "gateway", ""),
    ("cut", "gateway", CHAINS),
], ids=["held-causes", "dead-gateway", "returning-gateway", "returning-gateway-with-chains"])
def test_an_outage_past_the_grace_costs_only_its_own_records(
        freezeframe: Program, tmp_path: Path, do: str, target: str, chains: str) -> None:
    outage = event(do, f'target = "{target}"', "1s")
    report = bench(freezeframe, tmp_path, rest=chains + outage + READERS_WITH_LATE)
    assert report["on_time_rejected"] == report["without_verdict"] == 0
    assert RECORDS / 2 < report["saved"] < RECORDS


def test_rough_paths_and_every_kind_of_reader(freezeframe: Program, tmp_path: Path) -> None:
    sensors = """
        timing = "poisson"
        blob = 11
        delay = ["1ms", "10ms"]
        jitter = ["0ms", "10ms"]
        loss = 0.05
        duplicates = 0.05
    """
    readers = """
        [[readers]]
        sensors = "pmu-0001*"
        [[readers]]
        count = 2
        rate = 20.0
        kind = "range"
        age = ["0ms", "1s"]
        subset = 5
        subset_skew = 1.0
        [[readers]]
        rate = 10.0
        kind = "digest"
        recheck = 0.5
    """
    report = bench(freezeframe, tmp_path, cluster='lateness = "25ms"', sensors=sensors,
                   rest=readers + event("burst", 'target = "*1"'))
    assert report["offered"] == report["saved"] > RECORDS
    assert report["lost_on_the_way"] > 0
    assert report["history_read_ms"]["max"] > 0


def test_no_effect_precedes_its_cause_under_drifting_clocks(freezeframe: Program,
                                                            tmp_path: Path) -> None:
    clocks = 'clock = "unlocked"\nclock_offset = ["-10ms", "10ms"]\nclock_drift_ppm = [-100, 100]'
    report = bench(freezeframe, tmp_path, sensors=clocks,
                   rest="[[chains]]\nrate = 100.0\n" + event("kill"))
    assert report["causal_links_checked"] > 300
    assert report["effects_without_cause"] == 0


def test_gateways_that_others_start_join_a_running_cluster(cluster: Cluster,
                                                           tmp_path: Path) -> None:
    address = f"{cluster.host}:7399"
    gateways = [cluster.spawn("bench-gateway", "--id", n, "--join", address) for n in (0, 1)]
    command = ("bench", scenario(tmp_path, cluster='lateness = "1s"'), "--cluster", cluster.file,
               "--listen", address)
    report = cluster.json(*command, "--json")
    assert_right(report)
    assert report["saved"] == RECORDS
    assert [gateway.wait(PATIENCE_S) for gateway in gateways] == [0, 0]
    assert "has sensors already" in cluster.run(*command, expect=8).stderr


def start_hosts(program: Program, folder: Path, address: str) -> list[Any]:
    return [program.spawn("bench-host", "--join", address, "--dir", folder / f"host-{n}", "--keep")
            for n in (0, 1)]


def private_address() -> str:
    """Hosts on loopback all come from 127.0.0.1, so runs keep apart by their ports."""
    return f"127.0.0.1:{9000 + OWN_NUMBER * 20}"


def test_each_host_runs_its_share_and_the_faults_that_fall_on_it(freezeframe: Program,
                                                                 tmp_path: Path) -> None:
    address = private_address()
    hosts = start_hosts(freezeframe, tmp_path, address)
    path = scenario(tmp_path, cluster="spares = 2", rest=event("power_loss", 'target = "rack"'))
    run = freezeframe.run("bench", path, "--hosts", 2, "--listen", address, "--json",
                          "--progress", 1)
    report = json.loads(run.stdout)
    assert_right(report)
    assert report["saved"] == RECORDS
    assert report["peak_rss_mb"] > 0 and report["cpu_cores_of"]["nodes"] > 0
    assert report["node_messages_per_s"] > 0
    assert "0 wrong, 0 lost" in run.stderr
    assert [host.wait(PATIENCE_S) for host in hosts] == [0, 0]
    for folder in tmp_path.glob("host-*/*"):
        starts = [log.read_text().count("node_started") for log in folder.glob("node-*.log")]
        assert sorted(starts) == [1, 1, 1, 2]
        assert len(list(folder.glob("gateway-*.log"))) == 1


def test_a_run_fails_if_a_host_leaves(freezeframe: Program, tmp_path: Path) -> None:
    address = private_address()
    hosts = start_hosts(freezeframe, tmp_path, address)
    run = freezeframe.spawn("bench", scenario(tmp_path), "--hosts", 2, "--listen", address)
    eventually(lambda: len(list(tmp_path.glob("host-*/*/gateway-*.log"))) == 2)
    hosts[0].send_signal(signal.SIGINT)
    assert hosts[0].wait(PATIENCE_S) == 1
    assert run.wait(3 * PATIENCE_S) != 0


@pytest.mark.parametrize("path", sorted((ROOT / "scenarios").rglob("*.toml")),
                         ids=attrgetter("stem"))
def test_each_scenario_in_the_repository_is_valid(freezeframe: Program, path: Path) -> None:
    assert "sensors" in freezeframe.run("bench", path, "--dry-run").stdout
    if path.parent.name != "traffic":  # Those are small already, and name their sensors.
        assert "sensors" in freezeframe.run("bench", path, "--groups", 1, "--dry-run").stdout


def test_a_bad_scenario_is_refused_by_line_and_key(freezeframe: Program, tmp_path: Path) -> None:
    refused = freezeframe.run("bench", scenario(tmp_path, sensors="colour = 1"), expect=1)
    assert "scenario.toml:12: colour: unknown key" in refused.stderr
    assert refused.stdout == ""


def test_a_run_that_cannot_keep_its_rate_fails(freezeframe: Program, tmp_path: Path) -> None:
    path = tmp_path / "flood.toml"
    path.write_text('warmup = "200ms"\nduration = "300ms"\nreaders = []\n'
                    'cluster = {groups = 1, gateways = 1}\n'
                    'sensors = [{count = 1000, rate = 1e6, loss = 1.0}]')
    assert "could not keep its rate" in freezeframe.run("bench", path, expect=1).stderr


def test_an_interrupted_run_cleans_up(freezeframe: Program, tmp_path: Path) -> None:
    folder = tmp_path / "run"
    run = freezeframe.spawn("bench", scenario(tmp_path), "--dir", folder, "--seconds", 600)
    eventually(lambda: any(folder.glob("*/gateway-1.log")))
    run.send_signal(signal.SIGINT)
    assert run.wait(PATIENCE_S) == 1
    assert list(folder.iterdir()) == []


def test_an_interrupted_run_ends_though_its_cluster_is_silent(cluster: Cluster,
                                                              tmp_path: Path) -> None:
    cluster.down()
    run = cluster.spawn("bench", scenario(tmp_path), "--cluster", cluster.file,
                        "--listen", f"{cluster.host}:7399")
    eventually(lambda: len(os.listdir(f"/proc/{run.pid}/task")) > 3)
    run.send_signal(signal.SIGTERM)
    assert run.wait(PATIENCE_S) == 1


def test_a_run_names_a_port_that_is_taken(freezeframe: Program, tmp_path: Path) -> None:
    address = private_address()
    port = int(address.split(":")[1]) + 1
    with socket.create_server(("127.0.0.1", port)):
        host = freezeframe.spawn("bench-host", "--join", address)
        freezeframe.run("bench", scenario(tmp_path), "--hosts", 1, "--listen", address, expect=1)
        assert f"another program listens at 127.0.0.1:{port}" in host.communicate()[1]


@pytest.mark.parametrize("do, keys", [("pause", ""), ("slow_disk", 'delay = "2s"')])
def test_only_an_outage_excuses_a_refusal(freezeframe: Program, tmp_path: Path, do: str,
                                          keys: str) -> None:
    path = scenario(tmp_path, rest=event(do, f'target = "group"\ncount = 3\n{keys}', "1500ms"))
    path.write_text("must_answer = true" + path.read_text())
    report = json.loads(freezeframe.spawn("bench", path, "--json").communicate()[0])
    if do == "pause":
        assert report["refused"] > report["refused_with_nothing_out"]
    else:
        assert report["refused"] == report["refused_with_nothing_out"] > 0
        assert "refused with no group or gateway out" in str(report["failures"])


def test_simulate_can_run_twice_into_one_dataset(cluster: Cluster) -> None:
    for _ in range(2):
        report = cluster.json("simulate", "--seconds", 0.2, "--json")
        assert (report["saved"], report["rejected"]) == (100 * 200, 0)
    last = cluster.run("range", report["from"], report["to"], "--sensors", "pmu-00007",
                       "--format", "json", "--wait", "30s")
    assert len([json.loads(line) for line in last.stdout.splitlines()]) == 199


def test_the_demo_shows_an_unchanged_picture(freezeframe: Program) -> None:
    output = freezeframe.run("demo").stdout
    assert output.count("is unchanged") == 2
    assert "local up" in output
