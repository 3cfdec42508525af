"""Wrong clocks: of one process, of a machine that several share, and of several machines."""

import time

from .relays import VISITOR
from .scene import Scene, dead, wrong_clocks

DAY_S = 86400
DEAD_BATTERY_S = -30 * 365 * DAY_S


def _gross(scene: Scene) -> float:
    """Two clocks that keep an offset for ten times its size are believed. No fault lasts 10 s."""
    return scene.draw.choice([1, 30, 3600, DAY_S, DAY_S, -30, -DAY_S])


def step_clock(scene: Scene) -> None:
    hosts = [scene.node(), scene.draw.choice(scene.writers).host, *scene.site.collectors[:1]]
    with wrong_clocks(scene, [scene.draw.choice(hosts)]):
        scene.lasts("it runs on")


def start_node_with_wrong_clock(scene: Scene) -> None:
    with wrong_clocks(scene, [node := scene.node()], _gross(scene)):
        with scene.site.stopped(node):
            pass
        scene.lasts(f"{node} has started again")


def start_scripts_with_wrong_clock(scene: Scene) -> None:
    writer = scene.draw.choice(scene.writers)
    offset_s = scene.draw.choice([_gross(scene), _gross(scene), DEAD_BATTERY_S])
    with wrong_clocks(scene, [writer.host, VISITOR], offset_s):
        writer.pipes[-1].process.kill()
        for _ in range(2):
            scene.relays.visit(VISITOR)


def start_script_on_wrong_machine(scene: Scene) -> None:
    """A node vouches for its clock, and one of its groups has no other writer."""
    with wrong_clocks(scene, [scene.node(), VISITOR], _gross(scene)):
        scene.relays.visit(VISITOR)


def step_two_clocks(scene: Scene) -> None:
    with wrong_clocks(scene, scene.draw.sample(scene.roster, 2), _gross(scene)):
        time.sleep(1)
        scene.lasts("they run on")


def _start_group(scene: Scene) -> None:
    """As after a power loss. No replica that ran on can say how much time has passed."""
    with dead(scene, scene.roster):
        scene.lasts(f"{scene.roster} are dead")
    time.sleep(2)


def start_group_with_wrong_clocks(scene: Scene) -> None:
    with wrong_clocks(scene, scene.draw.sample(scene.roster, 2), _gross(scene)):
        _start_group(scene)


def start_group_with_no_right_clock(scene: Scene) -> None:
    """Only its clients know the time."""
    odd, *others = scene.draw.sample(scene.roster, 3)
    with wrong_clocks(scene, others, 30), wrong_clocks(scene, [odd], -30):
        _start_group(scene)


def start_group_with_one_wrong_time(scene: Scene) -> None:
    """To its nodes, that looks like a longer outage."""
    with wrong_clocks(scene, scene.roster, 30):
        _start_group(scene)


def step_clocks_in_turn(scene: Scene) -> None:
    """The first stops while its clock is wrong, so that is the last that its peers heard."""
    (first, second), offset_s = scene.draw.sample(scene.roster, 2), _gross(scene)
    with wrong_clocks(scene, [first], offset_s):
        time.sleep(0.5)
        scene.site.kill(first)
    with wrong_clocks(scene, [second], offset_s):
        scene.lasts(f"{first} is dead")
    scene.site.start(first)
