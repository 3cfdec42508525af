"""A time service corrects forward the one clock of the nodes, clients, devices and auditor."""

import time

from .record import Correction, Ill
from .scene import Scene
from .shifted_clock import own_clock_file, shift_clock

MS = 1_000_000
JUMP_OUTLASTED = 10  # A group believes a step once it has lasted for this many times its size.


def _correct(scene: Scene, steps: int, by_ns: int, every_s: float) -> None:
    file = own_clock_file()
    assert file
    with scene.site.turn("the time service"):
        scene.site.note(f"every clock goes forward {steps} times by {by_ns} ns")
        for _ in range(steps):
            total = scene.record.corrections[-1].total if scene.record.corrections else 0
            scene.record.corrections.append(Correction(time.monotonic(), total + by_ns))
            shift_clock(file, by_ns)
            time.sleep(every_s)


def slew_every_clock(scene: Scene) -> None:
    """Far faster than a time service would, and the monotonic clock does not go along."""
    _correct(scene, 1000, MS // 10, 0.002)


def nudge_every_clock(scene: Scene) -> None:
    _correct(scene, 5, 30 * MS, 0.6)


def step_every_clock(scene: Scene) -> None:
    """That is over `max_skew`, so until they believe it the nodes keep a time that is wrong."""
    began = time.monotonic()
    _correct(scene, 1, 700 * MS, 0.7 * JUMP_OUTLASTED)
    scene.record.wrong_clocks += [Ill(node, began, time.monotonic()) for node in scene.site.nodes]
