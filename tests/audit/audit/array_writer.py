"""Writes frames with `append_many`, and takes on a new sensor every so often."""

import time
from typing import Any

import numpy as np

from .frames import ARRAYS, CHANNELS, WIDTH, Frame, check_value, name_of
from .jobs import Flag
from .site import PATIENCE_S, Client, outlasting_outages

TYPES = dict.fromkeys(CHANNELS.names or (), "float32")
FLUSH_EVERY_S = 0.5


def write_arrays(client: Client, rate: int, stopping: Flag) -> list[Frame]:
    """The records have no times, so a rejection is a fault of the store, and is raised."""
    freezeframe = client.package()
    frames: list[Frame] = []
    names = [name_of(sensor) for sensor in range(WIDTH)]
    with freezeframe.connect(client.cluster_file).writer(dataset=ARRAYS) as writer:
        writer.declare(names, TYPES)
        while not stopping.is_set():
            began, sensors = time.monotonic(), np.arange(len(names))
            for step in range(round(rate * FLUSH_EVERY_S)):
                time.sleep(max(began + step / rate - time.monotonic(), 0))
                number = len(frames)
                frames.append(Frame(len(names), time.time_ns()))
                writer.append_many(names, {"k": sensors, "n": np.full(len(names), number),
                                           "x": check_value(sensors, number)})
            flush(writer, client)
            with outlasting_outages(client):
                writer.declare(name := name_of(len(names)), TYPES)
                names = [*names, name]
    return frames


def flush(writer: Any, client: Client) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        with outlasting_outages(client):
            writer.flush()
            return
        time.sleep(0.1)
    writer.flush()
