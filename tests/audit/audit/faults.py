"""Each fault does its harm, lasts a while, and ends. None goes beyond what is promised."""

import contextlib
import dataclasses
import os
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

from . import backups, clock_faults, corrections, pair_faults, retention_faults, second_faults
from .disk_faults import copy_disk, empty, put_back
from .frames import ARRAYS, PMUS
from .jobs import wait_for
from .record import Ill
from .scene import ClientScene, Scene, dead, fill, paused
from .shifted_clock import own_clock_file
from .site import GATEWAYS, HUB, Site, release_of


def _pause(scene: Scene, hosts: list[str]) -> None:
    with paused(scene, hosts):
        scene.lasts(f"{hosts} are paused")


def pause_node(scene: Scene) -> None:
    _pause(scene, [scene.node()])


def _kill(scene: Scene, nodes: list[str]) -> None:
    with dead(scene, nodes):
        scene.lasts(f"{nodes} are dead")


def kill_node(scene: Scene) -> None:
    _kill(scene, [scene.node()])


def kill_nodes(scene: Scene) -> None:
    _kill(scene, scene.draw.sample(scene.roster, scene.draw.choice([2, 3])))


def kill_cluster(scene: Scene) -> None:
    _kill(scene, scene.draw.sample(scene.site.nodes, len(scene.site.nodes)))


def kill_writer(scene: ClientScene) -> None:
    writer = scene.draw.choice(scene.writers)
    scene.site.note(f"{writer.host} is killed")
    writer.pipes[-1].process.kill()


def kill_cluster_as_writers_start(scene: Scene) -> None:
    """They may be left with only the start of the catalogue."""
    for writer in scene.writers:
        writer.pipes[-1].process.kill()
        time.sleep(scene.draw.uniform(0, 0.015))
    scene.site.note("every writer is killed")
    kill_cluster(scene)


def pause_writer(scene: ClientScene) -> None:
    writer = scene.draw.choice(scene.writers)
    (process := writer.pipes[-1].process).send_signal(signal.SIGSTOP)
    scene.lasts(f"{writer.host} is paused")
    process.send_signal(signal.SIGCONT)


def revive_writer(scene: ClientScene) -> None:
    """A writer is given up for dead, and wakes after its successor has sent the same keys."""
    writer = scene.draw.choice([writer for writer in scene.writers if writer.keyed])
    writer.abandoned = pipe = writer.pipes[-1]
    pipe.process.send_signal(signal.SIGSTOP)
    scene.lasts(f"{writer.host} is paused and succeeded")
    pipe.process.send_signal(signal.SIGCONT)


def pause_array_writer(scene: ClientScene) -> None:
    assert (pid := scene.fleet.writers[ARRAYS].process.pid)
    os.kill(pid, signal.SIGSTOP)
    scene.lasts("the writer of arrays is paused")
    os.kill(pid, signal.SIGCONT)


def _collectors(scene: Scene) -> list[str]:
    return scene.draw.sample(scene.site.collectors, scene.draw.choice([1, 2, 3]))


def pause_collectors(scene: Scene) -> None:
    _pause(scene, _collectors(scene))


def kill_collectors(scene: Scene) -> None:
    _kill(scene, _collectors(scene))


def wipe_disk(scene: Scene) -> None:
    with scene.site.stopped(node := scene.node()) as disk:
        empty(disk)
        scene.lasts(f"{node} is wiped")


def roll_back_disk(scene: Scene) -> None:
    copy_disk(scene, node := scene.node())
    with scene.site.stopped(node) as disk:
        put_back(scene, node, disk)
        scene.lasts(f"{node} is put back from an old copy")


def crash_beside_a_dead_node(scene: Scene) -> None:
    first, second = scene.draw.sample(scene.roster, 2)
    with dead(scene, [first]):
        for _ in range(scene.draw.randint(1, 3)):
            scene.lasts(f"{first} is dead")
            _kill(scene, [second])


def roll_back_beside_a_dead_node(scene: Scene) -> None:
    """The third misses what the two save. The old disk must not be trusted at any later crash."""
    first, second, third = scene.draw.sample(scene.roster, 3)
    on_second = dataclasses.replace(scene, roster=[second])
    roll_back_disk(on_second)
    time.sleep(1)
    with contextlib.ExitStack() as faults:
        with paused(scene, [third]):
            scene.lasts(f"{third} is paused")
            faults.enter_context(dead(scene, [first]))
            roll_back_disk(on_second)
        for _ in range(2):
            scene.lasts(f"{first} is dead")
            _kill(scene, [second])


def _damage(scene: Scene, disk: Path) -> None:
    draw = scene.draw
    files = sorted(path for path in disk.glob("*/**/*") if path.is_file())
    for path in draw.sample(files, min(len(files), draw.randint(1, 3))):
        how = draw.choice(["flipped", "flipped", "zeroed", "cut", "deleted"])
        with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
            data = file.read()
            file.seek(at := draw.randrange(len(data.rstrip(b"\0")) or 1))
            if how == "flipped":
                file.write(bytes(byte ^ 1 << draw.randrange(8) for byte in data[at:at + 1]))
            elif how == "zeroed":
                file.write(bytes(len(data[at:at + 4096])))
            else:
                file.truncate() if how == "cut" else path.unlink()
            scene.site.note(f"{path.relative_to(disk.parent)} is {how} at {at}")


def damage_disk(scene: Scene) -> None:
    node = scene.node()
    if running := scene.draw.random() < 0.5:
        _damage(scene, scene.site.disk(node))
        scene.lasts(f"{node} runs on")
    with scene.site.stopped(node) as disk:  # The next scrub would be ten minutes away.
        if not running:
            _damage(scene, disk)
    time.sleep(3)  # Older history is only found to be damaged once the scrubber has read it.


def fill_disk(scene: Scene) -> None:
    fill(scene, [scene.node()])


def fill_disks(scene: Scene) -> None:
    fill(scene, scene.draw.sample(scene.roster, scene.draw.choice([2, 3])))


def cut_links(scene: Scene) -> None:
    """Splits the hosts in two: both ways or one way, wholly or in part."""
    draw, site = scene.draw, scene.site
    others = [HUB, *GATEWAYS, *site.collectors, *(writer.host for writer in scene.writers)]
    few = draw.sample(scene.roster, draw.randint(0, 1)) + draw.sample(others, draw.randint(0, 2))
    few = few or [scene.node()]
    rest = [host for host in draw.choice([scene.roster, [HUB, *site.hosts]]) if host not in few]
    ways = draw.choice([[(few, rest)], [(rest, few)], [(few, rest), (rest, few)]])
    percent = draw.choice([100, 100, 100, 30, 5])
    gateways = [host for host in few if host in GATEWAYS]
    began = time.monotonic()
    failed = gateways if percent > 5 or not scene.record.timed else []
    with scene.fleet.pair.failing(failed, lingers=True), contextlib.ExitStack() as cuts:
        for hosts, senders in ways:
            for host in hosts:
                # A device's own link stays whole, or nothing could be demanded of its frames.
                if cut := [each for each in senders if not _is_device_link(host, each)]:
                    cuts.enter_context(site.deaf(host, cut, percent))
        scene.lasts(f"{percent}% is lost, in (to, from) {ways}")
    scene.record.cuts += [Ill(host, began, time.monotonic()) for host in few]


def cut_off_replica(scene: Scene) -> None:
    node, site = scene.node(), scene.site
    with contextlib.ExitStack() as cuts:
        cuts.enter_context(site.deaf(node, [HUB, *site.hosts]))
        for host in (host for host in (HUB, *site.hosts) if host != node):
            cuts.enter_context(site.deaf(host, [node]))
        scene.lasts(f"{node} is cut off")


def leave_replica_behind(scene: Scene) -> None:
    """Only readers reach it, so what it knows grows old."""
    with scene.site.deaf(node := scene.node(), scene.site.hosts):
        scene.site.note(f"{node} hears only readers")
        time.sleep(3)


def _is_device_link(*ends: str) -> bool:
    return HUB in ends and any(end in GATEWAYS for end in ends)


def replace_node(scene: Scene) -> None:
    scene.site.operate("replace", scene.site.nodes.index(scene.node()), "--no-wait")


def drain_node(scene: Scene) -> None:
    scene.site.operate("drain", node := scene.site.nodes.index(scene.node()), "--no-wait")
    time.sleep(2)
    scene.lasts("it stays drained")
    wait_for(scene.record, "the end of a drain",
             lambda: scene.site.operate("drain", "--undo", node))


def remove_group(scene: Scene) -> None:
    scene.site.operate("rebalance", "--remove-groups", 1)


def lose_site(scene: Scene) -> None:
    """Each rack stands for a site, with a collector and perhaps a gateway of the pair."""
    site = scene.draw.randrange(3)
    hosts = scene.site.nodes[site::3] + scene.site.collectors[site::3]
    with scene.draw.choice([dead, paused])(scene, hosts):
        pair_faults.kill_gateway(scene)
        scene.lasts(f"{hosts} are lost")


def _move(scene: ClientScene, dataset: str, glob: str) -> None:
    group = scene.draw.choice(scene.groups[dataset])
    if dataset == scene.record.dataset:
        scene.record.note_move(glob, group)
    scene.site.operate("sensors", glob, "--dataset", dataset, "--move-to", group)


def move_sensors(scene: ClientScene) -> None:
    draw = scene.draw
    glob = draw.choice([f"w{draw.randrange(len(scene.writers))}/*", f"*/{draw.randrange(4)}"])
    for dataset, sensors in ("live", glob), (draw.choice([ARRAYS, PMUS]), f"*{draw.randrange(10)}"):
        _move(scene, dataset, sensors)
    time.sleep(1)  # Writers hear of it within a second.


def move_beside_a_second_writer(scene: ClientScene) -> None:
    writer = scene.draw.choice([writer for writer in scene.writers if writer.keyed])
    writer.doubled = True
    scene.lasts(f"a second script on {writer.host} is sent the same records")
    _move(scene, "live", f"w{scene.writers.index(writer)}/*")
    time.sleep(2)
    writer.doubled = False


def rebalance(scene: Scene) -> None:
    scene.site.operate("rebalance", *(["--add-groups", 1] if len(scene.groups["live"]) < 3 else []))


def change_lateness(scene: ClientScene) -> None:
    lateness = scene.draw.choice(["2ms", "10ms", "50ms", "300ms"])
    scene.site.operate("dataset", "set", "live", "--lateness", lateness)


Fault = Callable[[Scene], None]

# A group survives one of these at a time, so each is followed by a wait for the repair.
BAD_DISKS: list[Fault] = [wipe_disk, roll_back_disk, damage_disk, roll_back_beside_a_dead_node]

# A group goes on through one of these. Two before it is whole again may make it wait.
ONE_REPLICA: list[Fault] = [
    wipe_disk, roll_back_disk, damage_disk, drain_node, remove_group,
    pause_node, kill_node, leave_replica_behind, cut_off_replica, fill_disk,
    replace_node, retention_faults.keep_more_without_a_replica, clock_faults.step_clock,
    clock_faults.start_node_with_wrong_clock, clock_faults.start_script_on_wrong_machine]

PAIR_IN_OUTAGES: list[Fault] = [
    pair_faults.end_both_gateways_in_an_outage, pair_faults.kill_gateways_with_backlogs,
    pair_faults.hold_a_frame_from_the_future, pair_faults.send_the_future_to_starting_gateways,
    pair_faults.kill_gateways_before_they_connect]

SECOND_FAULTS: list[Fault] = [
    second_faults.strike_beside_a_newcomer, second_faults.strike_after_losing_a_site,
    second_faults.reset_two_beside_dead_nodes, second_faults.black_out]

# Only these may stop pictures for longer than a gateway's grace.
OUTAGES: list[Fault] = [
    crash_beside_a_dead_node, roll_back_beside_a_dead_node, lose_site, *SECOND_FAULTS,
    *PAIR_IN_OUTAGES, kill_nodes, kill_cluster, kill_cluster_as_writers_start, fill_disks,
    cut_links, retention_faults.keep_more_in_an_outage, clock_faults.step_two_clocks,
    clock_faults.step_clocks_in_turn, clock_faults.start_group_with_wrong_clocks,
    clock_faults.start_group_with_no_right_clock, clock_faults.start_group_with_one_wrong_time,
    pair_faults.start_gateway_with_wrong_clock, corrections.step_every_clock,
    pair_faults.stall_behind_narrow_links]

KEEPING: list[Callable[[ClientScene], None]] = [
    retention_faults.add_hold, retention_faults.hold_what_is_expiring, retention_faults.drop_hold,
    retention_faults.change_retention]
BACKUPS: list[Fault] = [backups.back_up, backups.kill_backup]
COLLECTOR_FAULTS: list[Fault] = [pause_collectors, kill_collectors]

# No picture may wait for these at all, while every group goes on.
UNFELT: list[Fault] = [*(each for each in ONE_REPLICA if each is not remove_group),
                       *KEEPING, *BACKUPS, *COLLECTOR_FAULTS, change_lateness]

PAIR_FAULTS: list[Callable[[ClientScene], None]] = [
    pair_faults.kill_gateway, pair_faults.kill_gateway_twice, pair_faults.end_both_gateways,
    pair_faults.pause_gateways, pair_faults.split_frames, pair_faults.stutter_while_gateway_starts,
    pair_faults.glitch_device_clock]

CLIENT_FAULTS: list[Callable[[ClientScene], None]] = [
    *PAIR_FAULTS, *KEEPING, kill_writer, pause_writer, revive_writer, pause_array_writer,
    move_sensors, move_beside_a_second_writer, change_lateness]

CLOCK_FAULTS: list[Fault] = [
    clock_faults.step_clock, clock_faults.start_node_with_wrong_clock,
    clock_faults.start_scripts_with_wrong_clock, clock_faults.start_script_on_wrong_machine,
    clock_faults.step_two_clocks, clock_faults.step_clocks_in_turn, pair_faults.step_gateway_clock,
    clock_faults.start_group_with_wrong_clocks, pair_faults.start_gateway_with_wrong_clock,
    clock_faults.start_group_with_no_right_clock, clock_faults.start_group_with_one_wrong_time]

CORRECTIONS: list[Fault] = [
    corrections.slew_every_clock, corrections.nudge_every_clock, corrections.step_every_clock]


def possible_faults(site: Site) -> list[Fault]:
    faults: list[Fault] = [
        *BAD_DISKS, *CLIENT_FAULTS, *PAIR_IN_OUTAGES, *BACKUPS, pause_node, kill_node, kill_nodes,
        kill_cluster, kill_cluster_as_writers_start, replace_node, rebalance,
        crash_beside_a_dead_node, drain_node, remove_group, lose_site,
        retention_faults.keep_more_without_a_replica, retention_faults.keep_more_in_an_outage]
    if all(release_of(site.programs[node]) >= (0, 9) for node in site.nodes):
        faults += SECOND_FAULTS
    faults += COLLECTOR_FAULTS if site.collectors else []
    faults += CLOCK_FAULTS if site.steps_clocks(site.nodes[0]) else []
    faults += CORRECTIONS if own_clock_file() else []
    if site.isolated and site.fills_disks:
        faults += [fill_disk, fill_disks, pair_faults.fill_spools]
    if site.isolated and shutil.which("nft"):
        faults += [cut_links] * 3 + [leave_replica_behind, cut_off_replica]
        faults += [pair_faults.deafen_gateways, pair_faults.cut_off_gateway,
                   pair_faults.stall_behind_narrow_links]
    return faults
