"""Nodes whose wall clocks are wrong may cost time, but delete nothing and seal no future."""

import json
import time

import pytest
from clocks import DAY, Clock, forget_the_time, own_clock
from harness import Cluster, eventually
from nodes import held_by, kill_nodes, settle, start_nodes, status
from usage import (MakeCluster, agreed_digests, digests, loaded, nanos, now, picture, record, save,
                   verdict, write)


def assert_open_to_the_present(cluster: Cluster) -> None:
    assert nanos(status(cluster)["frontier"]) <= nanos(now(1))
    assert nanos(save(cluster, "relay", 2)) <= nanos(now(1))


@pytest.mark.parametrize("days, retention", [(1, "12h"), (40, "30d"), (40, "forever")])
def test_a_write_on_a_node_whose_clock_is_ahead_harms_nothing(
        trio: Cluster, days: int, retention: str) -> None:
    trio("dataset", "set", "live", "--retention", retention, "--yes")
    machine = own_clock(trio, 0)
    stamp = save(trio, "relay")
    before = agreed_digests(trio, stamp)

    machine.set(days * DAY)
    time.sleep(2)
    write(trio, record("relay"), args=["--wait", "3s"], env=machine.env)
    time.sleep(2)
    machine.set(0)
    time.sleep(4)

    assert digests(trio, stamp) == before
    assert_open_to_the_present(trio)


@pytest.mark.parametrize("wrong, writer", [(2, True), (3, True), (2, False)],
                         ids=["two", "three", "two-with-no-writer"])
def test_clocks_that_are_ahead_together_expire_nothing(
        trio: Cluster, wrong: int, writer: bool) -> None:
    trio("dataset", "set", "live", "--retention", "1d", "--yes")
    clocks = [own_clock(trio, node) for node in range(wrong)]
    if writer:
        loaded(trio)
    stamp = save(trio, "relay")
    before = agreed_digests(trio, stamp)

    for clock in clocks:
        clock.set(2 * DAY)
    time.sleep(4)
    for clock in clocks:
        clock.set(0)
    time.sleep(3)

    assert digests(trio, stamp) == before


def test_clocks_that_are_ahead_in_turn_expire_nothing(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--retention", "30d", "--yes")
    first, second = own_clock(trio, 0), own_clock(trio, 1)
    loaded(trio)
    stamp = save(trio, "relay")
    before = agreed_digests(trio, stamp)

    first.set(40 * DAY)
    time.sleep(3)
    trio.kill(0)
    time.sleep(3)
    second.set(40 * DAY)
    time.sleep(3)
    second.set(0)
    time.sleep(2)
    start_nodes(trio, 0)
    settle(trio)

    assert digests(trio, stamp) == before


def test_two_clocks_that_are_ahead_do_not_seal_an_idle_group(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--lateness", "5s")
    clocks = [own_clock(trio, node) for node in (0, 1)]
    save(trio, "relay", 0)

    for clock in clocks:
        clock.set(DAY)
    time.sleep(4)
    for clock in clocks:
        clock.set(0)
    time.sleep(5)

    assert nanos(status(trio)["frontier"]) <= nanos(now(1))
    assert verdict(trio, record("relay", time=now())) == "saved"
    assert_open_to_the_present(trio)


def test_one_clock_that_is_ahead_does_not_postpone_a_rename(trio: Cluster) -> None:
    names = [f"relay-{number}" for number in range(10)]
    write(trio, *map(record, names))
    clocks = [own_clock(trio, node) for node in trio.nodes]

    for turn, clock in enumerate(clocks):  # Any of them may be the directory's writer.
        clock.set(40 * DAY)
        time.sleep(2)
        for name in names[turn::3]:
            trio("sensors", name, "--rename", f"new-{name}")
        clock.set(0)
        time.sleep(2)

    assert sorted(each["sensor"] for each in picture(trio, "now")) == [f"new-{n}" for n in names]


def test_a_running_group_saves_the_present_through_a_jump_and_names_the_clocks(
        trio: Cluster) -> None:
    clocks = [own_clock(trio, node) for node in trio.nodes]
    for clock in clocks:
        clock.set(DAY)
    eventually(lambda: "the clock of nodes 0, 1 and 2 is" in str(status(trio)["warnings"]))
    assert_open_to_the_present(trio)


@pytest.mark.parametrize("wrong", [2, 3])
def test_nodes_that_boot_with_a_wrong_date_wait_and_say_why(trio: Cluster, wrong: int) -> None:
    trio("dataset", "set", "live", "--retention", "1h", "--yes")
    stamp = save(trio, "relay")
    before = agreed_digests(trio, stamp)
    clock = Clock(trio.dir, 40 * DAY)

    kill_nodes(trio, *trio.nodes)
    start_nodes(trio, *range(wrong), env=clock.env)
    start_nodes(trio, *range(wrong, 3))
    eventually(lambda: trio("status", expect=None).returncode == 0 and held_by(trio) == "clock")
    refused = trio("write", "--wait", "3s", input=json.dumps(record("relay")), expect=None)
    assert refused.returncode != 0 and "clock" in refused.stdout + refused.stderr
    clock.set(0)
    eventually(lambda: held_by(trio) != "clock")

    assert digests(trio, stamp) == before
    assert_open_to_the_present(trio)


def test_a_cluster_that_was_off_for_a_day_comes_back_and_has_expired_nothing(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--retention", "1h", "--yes")
    stamp = save(trio, "relay")
    before = agreed_digests(trio, stamp)
    tomorrow = Clock(trio.dir, DAY)

    kill_nodes(trio, *trio.nodes)
    forget_the_time(trio)
    start_nodes(trio, *trio.nodes, env=tomorrow.env)
    [answer] = write(trio, record("relay", 2), args=["--wait", "30s"], env=tomorrow.env)

    assert answer["status"] == "saved" and nanos(answer["stamp"]) > nanos(now(DAY - 60))
    time.sleep(2)
    assert digests(trio, stamp) == before


@pytest.mark.parametrize("wrong, error_s", [(2, 40 * DAY), (1, -40 * DAY)],
                         ids=["two-ahead", "one-behind"])
def test_a_dataset_that_is_made_while_clocks_are_wrong_takes_its_clients_time(
        trio: Cluster, wrong: int, error_s: int) -> None:
    clocks = [own_clock(trio, node) for node in range(wrong)]
    for clock in clocks:
        clock.set(error_s)
    time.sleep(2)
    trio("dataset", "create", "west")
    write(trio, record("relay"), args=["--dataset", "west", "--wait", "2s"])
    if wrong > 1:
        for clock in clocks:
            clock.set(0)
        time.sleep(2)

    [answer] = write(trio, record("relay"), args=["--dataset", "west", "--wait", "30s"])
    assert answer["status"] == "saved" and abs(nanos(answer["stamp"]) - nanos(now())) < 60 * 10**9


def test_a_group_that_is_added_on_spares_with_one_wrong_date_waits_for_the_time(
        make_cluster: MakeCluster) -> None:
    cluster = make_cluster(groups=1, spares=3)
    write(cluster, record("a"), record("b"))
    clocks = [own_clock(cluster, node) for node in (3, 4, 5)]
    for clock in clocks:
        clock.set(DAY)
    time.sleep(2)
    rebalance = cluster.spawn("rebalance", "--add-groups", 1)
    eventually(lambda: any(cluster.data_dir(3).glob("group-1/vote")))
    time.sleep(2)
    for clock in clocks:
        clock.set(0)
    rebalance.communicate()

    eventually(lambda: len(status(cluster)["groups"]) == 2)
    eventually(lambda: picture(cluster, "now"))
    assert all(nanos(each["frontier"]) <= nanos(now(1)) for each in status(cluster)["groups"])


def test_nodes_that_boot_a_little_ahead_wait_and_name_the_writer_that_knows_better(
        trio: Cluster) -> None:
    loaded(trio)
    clock = Clock(trio.dir, 30)

    kill_nodes(trio, *trio.nodes)
    start_nodes(trio, *trio.nodes, env=clock.env)
    eventually(lambda: trio("status", expect=None).returncode == 0 and held_by(trio) == "clock")
    eventually(lambda: " less" in trio.run("status").stdout)
    clock.set(0)
    eventually(lambda: held_by(trio) != "clock")

    assert_open_to_the_present(trio)


def test_a_reader_of_the_past_is_witness_enough_after_a_long_outage(trio: Cluster) -> None:
    save(trio, "relay")
    tomorrow = Clock(trio.dir, DAY)
    kill_nodes(trio, *trio.nodes)
    forget_the_time(trio)
    start_nodes(trio, *trio.nodes, env=tomorrow.env)
    eventually(lambda: trio.run("late", "--wait", "3s", env=tomorrow.env), 30)


def test_clocks_that_are_in_doubt_do_not_postpone_a_rename(trio: Cluster) -> None:
    save(trio, "relay")
    clock = Clock(trio.dir, 40 * DAY)
    kill_nodes(trio, *trio.nodes)
    start_nodes(trio, *trio.nodes, env=clock.env)
    eventually(lambda: trio("status", expect=None).returncode == 0 and held_by(trio) == "clock")

    trio("sensors", "relay", "--rename", "breaker")
    clock.set(0)

    eventually(lambda: held_by(trio) != "clock")
    assert [each["sensor"] for each in picture(trio, "now")] == ["breaker"]


def test_clocks_that_are_behind_take_no_retired_sensor_out_of_pictures_early(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--retention", "1h", "--yes")
    clocks = [own_clock(trio, node) for node in trio.nodes]
    save(trio, "old")
    for clock in clocks:
        clock.set(-DAY)
    time.sleep(3)

    trio("sensors", "old", "--retire")
    for clock in clocks:
        clock.set(0)
    time.sleep(2)

    assert [each["sensor"] for each in picture(trio, save(trio, "relay"))] == ["old", "relay"]


@pytest.mark.parametrize("rebooted", [(), (0, 1), (1, 2)])
def test_a_start_with_no_right_clock_seals_no_future_if_one_machine_has_stayed_up(
        trio: Cluster, rebooted: tuple[int, ...]) -> None:
    save(trio, "relay")
    eventually(lambda: all(any(trio.data_dir(node).glob("group-*/ceiling")) for node in trio.nodes))
    clock = Clock(trio.dir, DAY)
    kill_nodes(trio, *trio.nodes)
    if rebooted:
        forget_the_time(trio, *rebooted)
    start_nodes(trio, *trio.nodes, env=clock.env)
    [answer] = write(trio, record("relay"), args=["--wait", "2s"], env=clock.env)
    assert "clock" in answer["status"]
    eventually(lambda: "clocks have jumped" in trio("status", env=clock.env).stdout)
    clock.set(0)
    eventually(lambda: held_by(trio) != "clock")

    assert_open_to_the_present(trio)
