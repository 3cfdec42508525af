"""Each fault does its harm, lasts a while, and ends. None goes beyond what is promised."""

import contextlib
import os
import random
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from .concentrator import AT_RANDOM, SPOOLED_WITHIN_S
from .fleet import Fleet
from .frames import ARRAYS, PMUS
from .jobs import wait_for
from .record import Record
from .site import DISK_BYTES, GATEWAYS, HUB, Client, Site, is_release_one
from .writers import MS, Writer


@dataclass
class ClientScene:
    """What a fault may act on in any cluster."""

    site: Client
    record: Record
    writers: list[Writer]
    fleet: Fleet
    groups: dict[str, list[int]]  # Of each dataset.
    draw: random.Random

    def lasts(self, what: str) -> None:
        seconds = self.draw.choice([0.01, 0.05, 0.2, 0.6, 1.5, 3]) * self.draw.uniform(0.7, 1.3)
        self.site.note(f"{what}, for {seconds:.3f} s")
        time.sleep(seconds)


@dataclass
class Scene(ClientScene):
    """And in our own. The faults of one round aim at one group, so that they meet."""

    site: Site
    roster: list[str]

    def node(self) -> str:
        return self.draw.choice(self.roster)


@contextlib.contextmanager
def _paused(scene: Scene, hosts: list[str]) -> Iterator[None]:
    for host in hosts:
        scene.site.signal(host, signal.SIGSTOP)
    yield
    for host in hosts:
        scene.site.signal(host, signal.SIGCONT)


def _pause(scene: Scene, hosts: list[str]) -> None:
    with _paused(scene, hosts):
        scene.lasts(f"{hosts} are paused")


def pause_node(scene: Scene) -> None:
    _pause(scene, [scene.node()])


def _kill(scene: Scene, nodes: list[str]) -> None:
    for node in nodes:  # So that they all stop at nearly the same instant.
        scene.site.signal(node, signal.SIGSTOP)
    for node in nodes:
        scene.site.kill(node)
    scene.lasts(f"{nodes} are dead")
    for node in nodes:
        scene.site.start(node)
        time.sleep(scene.draw.choice([0, 0, 0.1]))


def kill_nodes(scene: Scene) -> None:
    _kill(scene, scene.draw.sample(scene.roster, scene.draw.choice([1, 1, 2, 3])))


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


def kill_gateway(scene: ClientScene) -> None:
    with (pair := scene.fleet.pair).turn():
        scene.site.note(f"{(host := scene.draw.choice(GATEWAYS))} is killed")
        pair.end([host])


def kill_gateway_twice(scene: ClientScene) -> None:
    """It alone has the last frames, and its successor dies before it has reported their span."""
    gateway = scene.draw.randrange(len(GATEWAYS))
    with (pair := scene.fleet.pair).turn(), pair.failing(GATEWAYS):
        with pair.sending_to(1 << gateway):
            scene.site.note(f"frames go only to {GATEWAYS[gateway]}, which is then killed twice")
            time.sleep(0.05)
            killed = pair.processes[GATEWAYS[gateway]]
            with pair.sending_to(0):
                pair.end([GATEWAYS[gateway]])
        wait_for(scene.record, "a successor", lambda: killed not in pair.processes.values())
        time.sleep(scene.draw.uniform(0.3, 0.9))
        pair.end([GATEWAYS[gateway]])


def _end_both_gateways(scene: ClientScene) -> None:
    """The device is silent meanwhile, so that it is known what they have heard."""
    how, idle_s = scene.draw.choice([(signal.SIGTERM, 0), (signal.SIGKILL, 0),
                                     (signal.SIGKILL, SPOOLED_WITHIN_S + 0.1)])
    with (pair := scene.fleet.pair).sending_to(0):
        time.sleep(idle_s)
        scene.site.note(f"both gateways get {how.name}, {idle_s} s after their last frame")
        pair.end(GATEWAYS, how)
        time.sleep(0.1)  # For the concentrator to see that they are gone.


def end_both_gateways(scene: ClientScene) -> None:
    with scene.fleet.pair.turn():
        _end_both_gateways(scene)


def end_both_gateways_in_an_outage(scene: Scene) -> None:
    """So that only their spools have the frames, and their successors start with no cluster."""
    with scene.fleet.pair.turn(), _paused(scene, scene.site.nodes):
        scene.lasts("every node is paused")
        _end_both_gateways(scene)
        scene.lasts("the outage goes on")


def pause_gateways(scene: ClientScene) -> None:
    hosts = scene.draw.sample(GATEWAYS, scene.draw.choice([1, 1, 2]))
    with (pair := scene.fleet.pair).turn():
        with pair.failing(hosts):
            for host in hosts:
                pair.processes[host].send_signal(signal.SIGSTOP)
            scene.lasts(f"{hosts} are paused")
            for host in hosts:
                pair.processes[host].send_signal(signal.SIGCONT)
        time.sleep(SPOOLED_WITHIN_S)  # What is still in its socket has not been heard.


def split_frames(scene: ClientScene) -> None:
    """Frames reach only one of the pair, which may be the standby."""
    gateways = scene.draw.choice([0b01, 0b10, AT_RANDOM])
    with (pair := scene.fleet.pair).turn(), pair.failing(GATEWAYS), pair.sending_to(gateways):
        scene.site.note(f"frames go to gateways {gateways:02b}")
        time.sleep(scene.draw.choice([0.01, 0.3, 1.5]))  # After 3 s a gateway would hang up.


def stutter_while_gateway_starts(scene: ClientScene) -> None:
    """The one that has just started may then take over, with less than the other has heard."""
    with (pair := scene.fleet.pair).turn():
        starting, other = scene.draw.sample(GATEWAYS, 2)
        scene.site.note(f"{starting} is killed, and {other} stutters")
        pair.end([starting])
        with pair.failing([other]):
            for _ in range(20):
                pair.processes[other].send_signal(signal.SIGSTOP)
                time.sleep(0.03)
                pair.processes[other].send_signal(signal.SIGCONT)
                time.sleep(0.05)


def fill_spools(scene: Scene) -> None:
    with scene.fleet.pair.turn():
        _fill(scene, scene.draw.sample(GATEWAYS, scene.draw.choice([1, 2])))
        time.sleep(SPOOLED_WITHIN_S)


def _collectors(scene: Scene) -> list[str]:
    return scene.draw.sample(scene.site.collectors, scene.draw.choice([1, 2, 3]))


def pause_collectors(scene: Scene) -> None:
    _pause(scene, _collectors(scene))


def kill_collectors(scene: Scene) -> None:
    _kill(scene, _collectors(scene))


def _empty(disk: Path) -> None:
    for entry in disk.iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()


def wipe_disk(scene: Scene) -> None:
    with scene.site.stopped(node := scene.node()) as disk:
        _empty(disk)
        scene.lasts(f"{node} is wiped")


def _copied(backup: Path, disk: Path) -> bool:
    with contextlib.suppress(shutil.Error):  # Another fault may have filled the disk.
        shutil.copytree(backup, disk, dirs_exist_ok=True)
        return True
    return False


def roll_back_disk(scene: Scene) -> None:
    backup = scene.site.folder / f"{(node := scene.node())}.backup"
    if not backup.exists():
        with scene.site.stopped(node) as disk:
            shutil.copytree(disk, backup)
        time.sleep(1)
    with scene.site.stopped(node) as disk:
        _empty(disk)
        wait_for(scene.record, "room for the old copy", lambda: _copied(backup, disk))
        scene.lasts(f"{node} is put back from an old copy")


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


def fill_disks(scene: Scene) -> None:
    _fill(scene, scene.draw.sample(scene.roster, scene.draw.choice([1, 1, 2, 3])))


def _fill(scene: Scene, nodes: list[str]) -> None:
    room = scene.draw.choice([0, 0, 1 << 20, 65 << 20])
    for node in nodes:
        disk = os.statvfs(scene.site.disk(node))
        scene.site.resize_disk(node, (disk.f_blocks - disk.f_bfree + 8) * disk.f_frsize + room)
    scene.lasts(f"{nodes} have {room} bytes free")
    for node in nodes:
        scene.site.resize_disk(node, DISK_BYTES)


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
    with scene.fleet.pair.failing(gateways), contextlib.ExitStack() as cuts:
        for hosts, senders in ways:
            for host in hosts:
                # A device's own link stays whole, or nothing could be demanded of its frames.
                if cut := [each for each in senders if not _is_device_link(host, each)]:
                    cuts.enter_context(site.deaf(host, cut, percent))
        scene.lasts(f"{percent}% is lost, in (to, from) {ways}")


def _is_device_link(*ends: str) -> bool:
    return HUB in ends and any(end in GATEWAYS for end in ends)


def step_clock(scene: Scene) -> None:
    hosts = [scene.node(), scene.draw.choice(scene.writers).host, *scene.site.collectors[:1]]
    _step_clock(scene, scene.draw.choice(hosts))


def step_gateway_clock(scene: Scene) -> None:
    with (pair := scene.fleet.pair).turn(), pair.failing([host := scene.draw.choice(GATEWAYS)]):
        _step_clock(scene, host)
        time.sleep(1)


def _step_clock(scene: Scene, host: str) -> None:
    offset = scene.draw.choice([0.005, 0.02, 0.09, 0.5, 30, 86400]) * scene.draw.choice([-1, 1])
    scene.site.set_clock(host, offset)
    time.sleep(1)  # A process looks at its offset once a second.
    scene.lasts(f"the clock of {host} is {offset} s off")
    scene.site.set_clock(host, 0)


def replace_node(scene: Scene) -> None:
    scene.site.operate("replace", scene.site.nodes.index(scene.node()), "--no-wait")


def move_sensors(scene: ClientScene) -> None:
    draw = scene.draw
    glob = draw.choice([f"w{draw.randrange(len(scene.writers))}/*", f"*/{draw.randrange(4)}"])
    for dataset, sensors in ("live", glob), (draw.choice([ARRAYS, PMUS]), f"*{draw.randrange(10)}"):
        scene.site.operate("sensors", sensors, "--dataset", dataset,
                           "--move-to", draw.choice(scene.groups[dataset]))
    time.sleep(1)  # Writers hear of it within a second.


def rebalance(scene: Scene) -> None:
    scene.site.operate("rebalance", *(["--add-groups", 1] if len(scene.groups["live"]) < 3 else []))


def change_lateness(scene: ClientScene) -> None:
    lateness = scene.draw.choice(["2ms", "10ms", "50ms", "300ms"])
    scene.site.operate("dataset", "set", "live", "--lateness", lateness)


def add_hold(scene: ClientScene) -> None:
    end = time.time_ns() - scene.draw.randint(0, 5000 * MS)
    start = end - scene.draw.randint(1, 1000 * MS)
    if scene.site.operate("hold", "add", f"@{start}", f"@{end}", "--why", "audit"):
        scene.record.holds.append((start, end))


Fault = Callable[[Scene], None]

# A group survives one of these at a time, so each is followed by a wait for the repair.
BAD_DISKS: list[Fault] = [wipe_disk, roll_back_disk, damage_disk]

GATEWAY_FAULTS: list[Callable[[ClientScene], None]] = [
    kill_gateway, kill_gateway_twice, end_both_gateways, pause_gateways, split_frames,
    stutter_while_gateway_starts]

CLIENT_FAULTS: list[Callable[[ClientScene], None]] = [
    *GATEWAY_FAULTS, kill_writer, pause_writer, revive_writer, pause_array_writer, move_sensors,
    change_lateness, add_hold]


def possible_faults(site: Site) -> list[Fault]:
    faults: list[Fault] = [
        *BAD_DISKS, *CLIENT_FAULTS, pause_node, kill_nodes, kill_cluster,
        kill_cluster_as_writers_start, replace_node, rebalance]
    faults += [pause_collectors, kill_collectors] if site.collectors else []
    faults += [step_clock, step_gateway_clock] if site.steps_clocks(site.nodes[0]) else []
    faults += [fill_disks] if site.isolated and site.fills_disks else []
    faults += [fill_spools] if site.isolated else []
    faults += [cut_links] * 3 if site.isolated and shutil.which("nft") else []
    if is_release_one(site.programs[GATEWAYS[-1]]):  # It did not promise to keep all it hears.
        return [each for each in faults if each not in (*GATEWAY_FAULTS, step_gateway_clock)]
    return [*faults, end_both_gateways_in_an_outage]
