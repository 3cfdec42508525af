"""P8 and P12: times pictures of the present, and asks of each stall whether a fault explains it.

The limits are generous, but need cores to spare. So they are judged only on request.
"""

import contextlib
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event

import numpy as np

from .frames import ARRAYS, PMU_LATENESS, PMUS, Array
from .record import Breach, Lags
from .site import Client
from .writers import MS

LAG_PROMISED = 10 * MS
GRACE = 500 * MS
SLACK = 500 * MS
RECOVERY = 2000 * MS  # After an outage: to connect again, agree on a term and send the backlog.
STALLS_SHOWN = 6
LATENESS_MAX = {"live": 300 * MS, PMUS: PMU_LATENESS, ARRAYS: 2 * MS}


def time_pictures(client: Client, datasets: list[str], period_s: float,
                  stopping: Event) -> dict[str, Array]:
    freezeframe = client.package()
    store = freezeframe.connect(client.cluster_file)

    def time_each(dataset: str) -> Array:
        answers = []
        while not stopping.wait(period_s):
            at = time.time_ns() + 2 * MS
            while not stopping.is_set():
                with contextlib.suppress(freezeframe.Unstable, freezeframe.Unavailable,
                                         freezeframe.Expired):
                    store.at(max(at, time.time_ns() - 5 * 10**9), dataset=dataset, wait="1s")
                    break
            answers.append((at, time.time_ns()))
        return np.array(answers, np.int64).reshape(-1, 2)

    with ThreadPoolExecutor(len(datasets)) as pool:
        return dict(zip(datasets, pool.map(time_each, datasets)))


def unexplained(answers: Array, outages: list[tuple[int, int]]) -> Array:
    """Of each wait, the part before the first outage that it met or after the last."""
    asked, answered = answers.T
    first, last = answered.copy(), asked.copy()
    for began, ended in outages:
        met = (asked < ended + RECOVERY) & (began < answered)
        first[met] = np.minimum(first[met], began)
        last[met] = np.maximum(last[met], ended + RECOVERY)
    return np.asarray(np.maximum(np.maximum(first - asked, answered - last), 0))


def in_calms(answers: Array, calms: list[tuple[int, int]]) -> Array:
    asked, answered = answers.T
    calm = np.zeros(len(answers), bool)
    for began, ended in calms:
        calm |= (began <= asked) & (asked < ended)
    return np.asarray((answered - asked)[calm])


def describe_lags(lags: Lags) -> Iterator[str]:
    for dataset, answers in lags.answers.items():
        stalls, calm = unexplained(answers, lags.outages), in_calms(answers, lags.calms)
        longest = sorted(np.argsort(-stalls)[:STALLS_SHOWN])
        yield f"{dataset}: the longest waits outside known outages, in ms: " + ", ".join(
            f"{stalls[n] // MS} at {answers[n, 0] / 1e9:.1f}" for n in longest)
        if len(calm):
            p50, p99 = np.percentile(calm, [50, 99]) / MS
            yield f"{dataset}: {len(calm)} pictures with no fault, p50 {p50:.1f} ms, p99 {p99:.1f}"


def check_lags(lags: Lags) -> Iterator[Breach]:
    for dataset, answers in lags.answers.items():
        stalls = unexplained(answers, lags.outages)
        for at in np.flatnonzero(stalls > LATENESS_MAX[dataset] + GRACE + SLACK):
            yield Breach("P12", f"in '{dataset}', no outage explains {stalls[at] // MS} ms "
                                f"of the wait for {answers[at, 0]}")
    calm = in_calms(lags.answers[ARRAYS], lags.calms)  # It alone keeps the default lateness.
    if not len(calm) or np.median(calm) > LAG_PROMISED:
        yield Breach("P8", f"of {len(calm)} pictures with no fault, most took over 10 ms")
