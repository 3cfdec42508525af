"""The faults of the gateway pair. They take turns, and each says which gateways it failed."""

import contextlib
import signal
import time
from collections.abc import Iterator

from .concentrator import AT_RANDOM, SPOOLED_WITHIN_S
from .frames import FAR_AHEAD, PMU_LATENESS
from .jobs import wait_for
from .scene import ClientScene, Scene, fill, paused, wrong_clocks
from .site import GATEWAYS

ENDINGS = [(signal.SIGTERM, 0.0), (signal.SIGKILL, 0.0), (signal.SIGKILL, SPOOLED_WITHIN_S + 0.1)]


def kill_gateway(scene: ClientScene) -> None:
    with (pair := scene.fleet.pair).turn():
        scene.site.note(f"{(host := scene.draw.choice(GATEWAYS))} is killed")
        pair.end([host])


def kill_gateway_twice(scene: ClientScene) -> None:
    """It alone has the last frames, and its successor dies before it has reported their span."""
    gateway = scene.draw.randrange(len(GATEWAYS))
    with (pair := scene.fleet.pair).turn():
        with pair.sending_to(1 << gateway):
            scene.site.note(f"frames go only to {GATEWAYS[gateway]}, which is then killed twice")
            time.sleep(0.05)
            killed = pair.processes[GATEWAYS[gateway]]
            with pair.sending_to(0):
                pair.end([GATEWAYS[gateway]])
        wait_for(scene.record, "a successor", lambda: killed not in pair.processes.values())
        time.sleep(scene.draw.uniform(0.3, 0.9))
        pair.end([GATEWAYS[gateway]])


def _end_both_gateways(scene: ClientScene, how: signal.Signals, idle_s: float) -> None:
    """The device is silent meanwhile, so that it is known what they have heard."""
    with (pair := scene.fleet.pair).sending_to(0):
        time.sleep(idle_s)
        scene.site.note(f"both gateways get {how.name}, {idle_s} s after their last frame")
        pair.end(GATEWAYS, how)
        time.sleep(0.1)  # For the concentrator to see that they are gone.


def end_both_gateways(scene: ClientScene) -> None:
    with scene.fleet.pair.turn():
        _end_both_gateways(scene, *scene.draw.choice(ENDINGS))


def end_both_gateways_in_an_outage(scene: Scene) -> None:
    """So that only their spools have the frames, and their successors start with no cluster."""
    with scene.fleet.pair.turn(), paused(scene, scene.site.nodes):
        scene.lasts("every node is paused")
        _end_both_gateways(scene, *scene.draw.choice(ENDINGS))
        scene.lasts("the outage goes on")


def kill_gateways_with_backlogs(scene: Scene) -> None:
    """Each has frames that the other lacks, and a standby's are in no batch."""
    with (pair := scene.fleet.pair).turn(), paused(scene, scene.site.nodes):
        with pair.sending_to(AT_RANDOM):
            scene.site.note("every node is paused, and frames go to either gateway")
            time.sleep(0.5)
        _end_both_gateways(scene, *ENDINGS[-1])


def hold_a_frame_from_the_future(scene: Scene) -> None:
    """Its time comes while it waits out an outage, and perhaps a restart."""
    with (pair := scene.fleet.pair).turn(), paused(scene, scene.site.nodes):
        scene.lasts("every node is paused, before a frame from the future")
        pair.switch.jump.value = FAR_AHEAD
        time.sleep(0.2)
        if scene.draw.random() < 0.7:
            _end_both_gateways(scene, *scene.draw.choice(ENDINGS))
        time.sleep(FAR_AHEAD / 1e9)


def _far_ahead(scene: ClientScene) -> int:
    return scene.draw.choice([FAR_AHEAD, FAR_AHEAD, 2 * FAR_AHEAD, 3600 * 10**9])


def glitch_device_clock(scene: ClientScene) -> None:
    """The true frames of those instants come too, in their time."""
    with (pair := scene.fleet.pair).turn():
        pair.switch.glitch.value = ahead = _far_ahead(scene)
        scene.site.note(f"the device's clock is {ahead} ns ahead")
        time.sleep(scene.draw.choice([0.03, 0.3]))
        pair.switch.glitch.value = 0
        time.sleep(FAR_AHEAD / 1e9)


def _start_both_gateways(scene: Scene) -> None:
    _end_both_gateways(scene, *scene.draw.choice(ENDINGS))
    for host in GATEWAYS:
        scene.fleet.pair.await_successor(host)


def send_the_future_to_starting_gateways(scene: Scene) -> None:
    """They have no catalogue yet, and its time comes before they have."""
    with (pair := scene.fleet.pair).turn(), paused(scene, scene.site.nodes):
        _start_both_gateways(scene)
        time.sleep(scene.draw.uniform(0, 0.5))
        pair.switch.jump.value = ahead = _far_ahead(scene)
        scene.site.note(f"every node is paused, and starting gateways get a frame {ahead} ns ahead")
        time.sleep(0.2)
        if scene.draw.random() < 0.4:
            _start_both_gateways(scene)
        time.sleep(min(ahead, 2 * FAR_AHEAD) / 1e9)


def kill_gateways_before_they_connect(scene: Scene) -> None:
    with scene.fleet.pair.turn(), paused(scene, scene.site.nodes):
        _end_both_gateways(scene, signal.SIGTERM, 0)
        for host in GATEWAYS:
            scene.fleet.pair.await_successor(host)
        scene.lasts("every node is paused, and starting gateways hear frames")
        _end_both_gateways(scene, signal.SIGKILL, 0)


def start_gateway_with_wrong_clock(scene: Scene) -> None:
    """Its clock may be set right before it has reached the cluster, as just after a boot."""
    host, nodes = scene.draw.choice(GATEWAYS), scene.site.nodes
    outage = scene.draw.choice(["no outage", "an outage", "an outage that outlasts that"])
    with (pair := scene.fleet.pair).turn():
        began = time.time_ns()
        with paused(scene, nodes if outage.endswith("that") else []):
            with wrong_clocks(scene, [host]), paused(scene, nodes if outage == "an outage" else []):
                pair.end([host], scene.draw.choice([signal.SIGTERM, signal.SIGKILL]))
                pair.await_successor(host)
                scene.lasts(f"{host} has started with it, in {outage}")
            time.sleep(1.5)
        wait_for(scene.record, "both gateways to be ready", pair.is_ready)
        time.sleep(2)
        pair.failed(host, began, lingers=True, wrong_clock=True)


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
    with (pair := scene.fleet.pair).turn(), pair.sending_to(gateways):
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
        fill(scene, scene.draw.sample(GATEWAYS, scene.draw.choice([1, 2])))
        time.sleep(SPOOLED_WITHIN_S)


def step_gateway_clock(scene: Scene) -> None:
    """It is no failure: a running gateway follows the monotonic clock."""
    with scene.fleet.pair.turn():
        with wrong_clocks(scene, [scene.draw.choice(GATEWAYS)]):
            scene.lasts("it runs on")
        time.sleep(1)


@contextlib.contextmanager
def _losing(scene: Scene, hosts: list[str], senders: list[str],
            percent: int = 100) -> Iterator[None]:
    with contextlib.ExitStack() as cuts:
        for host in hosts:
            cuts.enter_context(scene.site.deaf(host, senders, percent))
        yield


def deafen_gateways(scene: Scene) -> None:
    """They can send but not hear, and some of what they sent first was lost."""
    nodes, hosts = scene.site.nodes, scene.draw.sample(GATEWAYS, scene.draw.choice([1, 2, 2]))
    pair = scene.fleet.pair
    with pair.turn(), pair.failing(hosts, lingers=True), _losing(scene, hosts, nodes):
        with _losing(scene, nodes, hosts):
            scene.site.note(f"{hosts} are deaf, and at first mute")
        time.sleep(3)


def stall_behind_narrow_links(scene: Scene) -> None:
    """The gateways' links have little to spare, so the backlog of an outage queues on them."""
    site, pair = scene.site, scene.fleet.pair
    with pair.turn(), pair.failing(GATEWAYS, lingers=True), contextlib.ExitStack() as links:
        normal = max(1, sum(site.megabits_sent(host) for host in GATEWAYS))
        width = scene.draw.choice([1.3, 1.5, 3])
        for host in GATEWAYS:
            links.enter_context(site.throttled(host, width * normal))
        with paused(scene, site.nodes):
            scene.lasts(f"the nodes are paused, behind links of {width} times {normal:.1f} Mbit/s")
        time.sleep(4)


def cut_off_gateway(scene: Scene) -> None:
    """It comes back over a thin link, so late records are on their way while pictures go on."""
    nodes, gateway = scene.site.nodes, scene.draw.randrange(len(GATEWAYS))
    host, other = GATEWAYS[gateway], GATEWAYS[1 - gateway]
    pair = scene.fleet.pair
    with pair.turn(), pair.failing([host], lingers=True), scene.site.throttled(host, megabits=10):
        scene.site.note(f"{host} is cut off, then slow, with frames that {other} lacks")
        with _losing(scene, nodes, [host]):
            for _ in range(2):  # After 3 s of silence the other would hang up.
                with pair.sending_to(1 << gateway):
                    time.sleep(2)
                time.sleep(0.05)
            time.sleep(PMU_LATENESS / 1e9)  # Until the other has given those frames up.
        time.sleep(2)
