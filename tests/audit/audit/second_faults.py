"""A second fault while the first still lasts. Pictures must go on with no operator, and without the
nodes that are dead. Each begins in a whole cluster, and no other fault of a node runs beside it."""

import itertools
import time
from collections.abc import Iterator
from typing import Any

from .disk_faults import copy_disk, empty, put_back
from .jobs import wait_for
from .scene import Scene, dead
from .site import Site, roster_of


def _can_stop(site: Site, nodes: list[str]) -> bool:
    return site.operator().run("can-stop", *map(site.nodes.index, nodes)).returncode == 0


def _groups(scene: Scene) -> Iterator[Any]:
    """The directory comes first."""
    statuses = [scene.site.operator().status(dataset) for dataset in scene.groups]
    yield from (status["directory"] for status in statuses[:1] if status and status["directory"])
    yield from (group for status in statuses if status for group in status["groups"])


def _await_pictures(scene: Scene, what: str) -> None:
    for dataset in scene.groups:
        wait_for(scene.record, f"'{dataset}' to go on after {what}", lambda: scene.site.run(
            "digest", "now", "--dataset", dataset, "--wait", "2s").returncode == 0)


def _spoil(scene: Scene, node: str, how: str) -> None:
    with scene.site.stopped(node) as disk:
        scene.site.forget_notes(node)
        if how == "loses its disk":
            empty(disk)
        elif how == "gets an old disk":
            put_back(scene, node, disk)
        scene.lasts(f"{node} {how}")


def _replace_after(scene: Scene, wait: str) -> None:
    wait_for(scene.record, "a new wait", lambda: scene.site.operate("replace", "--after", wait))


def _strike_again(scene: Scene, first: list[str], second: str) -> None:
    site = scene.site
    how = scene.draw.choice(["is reset", "loses its disk", "gets an old disk"])
    if how == "gets an old disk":
        copy_disk(scene, second)
    wait_for(scene.record, f"leave to stop {first}", lambda: _can_stop(site, first))
    _replace_after(scene, "30s")  # The vote moves after a sixth of that, and the history waits.
    with dead(scene, first):
        site.note(f"{first} are dead")
        wait_for(scene.record, "three voters again", lambda: _can_stop(site, [second]))
        if scene.draw.random() < 0.6:
            _replace_after(scene, "2s")  # So the copy of history begins.
            time.sleep(scene.draw.uniform(0, 2.5))
        short = [group["id"] for group in _groups(scene) if group["short_of_copies"]]
        site.note(f"the groups {short} have yet to copy their history")
        _spoil(scene, second, how)
        _await_pictures(scene, f"{first} died and {second} {how}")
    _replace_after(scene, site.replace_after)


def strike_beside_a_newcomer(scene: Scene) -> None:
    first, second = scene.draw.sample(scene.roster, 2)
    _strike_again(scene, [first], second)


def strike_after_losing_a_site(scene: Scene) -> None:
    """Nodes that are in use take the site's copies. It spares any that a group still needs."""
    site, (first, second) = scene.site, scene.draw.sample(scene.roster, 2)
    lost = [first]
    for node in site.nodes[site.nodes.index(first) % 3::3]:
        if node not in (first, second) and _can_stop(site, [*lost, node]):
            lost.append(node)
    _strike_again(scene, lost, second)


def reset_two_beside_dead_nodes(scene: Scene) -> None:
    """The dead ones share no group with those two, and the directory keeps its majority."""
    site = scene.site
    rosters = [{site.nodes[node] for node in roster_of(group)} for group in _groups(scene)]
    pairs = [{*pair} for roster in rosters[1:] for pair in itertools.combinations(sorted(roster), 2)
             if not {*pair} <= rosters[0]]
    if not pairs:
        return site.note("every group is on the directory's nodes")
    pair = scene.draw.choice(pairs)
    related = pair.union(*(roster for roster in rosters if roster & pair))
    unrelated: list[str] = []
    for node in scene.draw.sample(site.nodes, len(site.nodes)):
        if node not in related and len(unrelated) < 2 and _can_stop(site, [*unrelated, node]):
            unrelated.append(node)
    first, second = scene.draw.sample(sorted(pair), 2)
    how = scene.draw.choice(["is reset", "loses its disk"])
    with dead(scene, unrelated):
        with dead(scene, [first]):
            site.forget_notes(first)
            site.note(f"{unrelated} are dead, and {first} is reset")
            _spoil(scene, second, how)
        _await_pictures(scene, f"{first} was reset and {second} {how}")


def black_out(scene: Scene) -> None:
    """One node stays dead. Disks are trusted only meanwhile, as other faults put old ones back."""
    site, lost = scene.site, scene.node()

    def after_power_loss(policy: str) -> None:
        for dataset in scene.groups:
            wait_for(scene.record, f"the policy '{policy}'", lambda: site.operate(
                "dataset", "set", dataset, "--after-power-loss", policy))

    after_power_loss("trust")
    wait_for(scene.record, f"leave to stop {lost}", lambda: _can_stop(site, [lost]))
    with dead(scene, [lost]):
        with dead(scene, [node for node in site.nodes if node != lost]):
            for node in site.nodes:
                site.forget_notes(node)
            scene.lasts(f"every node has lost its power, and {lost} for good")
        _await_pictures(scene, "a blackout")
    after_power_loss("wait")
