"""P6, P8 and P12: times pictures of the present, and asks whether a fault explains each stall.

The limits need cores to spare. So they are judged only on request.
"""

import dataclasses
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from .frames import ARRAYS, PMU_LATENESS, PMUS, Array, Refusal
from .jobs import Flag
from .record import UNAVAILABLE, Breach, Lags, Record
from .site import Client
from .writers import MS

LAG_PROMISED = 10 * MS
GRACE = 500 * MS
SLACK = 300 * MS
WAIT = 50 * MS
RECOVERY = 2000 * MS  # After an outage: to connect again, agree on a term and send the backlog.
STALLS_SHOWN = 6
LATENESS_MAX = {"live": 300 * MS, PMUS: PMU_LATENESS, ARRAYS: 2 * MS}
IN_STEP = [PMUS, ARRAYS]  # While their writers are well, these need not wait out a long lateness.


def time_pictures(client: Client, datasets: list[str], period_s: float, stopping: Flag) -> Lags:
    freezeframe = client.package()
    store = client.connect_to_time_reads()
    lags = Lags()

    def ask(dataset: str, at: int) -> bool:
        began, error = time.time_ns(), ""
        try:
            store.at(max(at, began - 5 * 10**9), dataset=dataset, wait=f"{WAIT}ns")
        except (freezeframe.Unstable, freezeframe.Unavailable, freezeframe.Expired,
                freezeframe.Overloaded) as refusal:
            error = type(refusal).__name__
            lags.refusals.append(Refusal(error, began, time.time_ns(), WAIT))
        if (over := time.time_ns() - began - WAIT) > 0:
            lags.overstays.append((began, over))
        return not error

    def time_each(dataset: str) -> Array:
        answers = []
        while not stopping.wait(period_s):
            at = time.time_ns() + 2 * MS
            while not ask(dataset, at) and not stopping.wait(0.001):
                pass
            answers.append((at, time.time_ns()))
        return np.array(answers, np.int64).reshape(-1, 2)

    with ThreadPoolExecutor(len(datasets)) as pool:
        lags.answers = dict(zip(datasets, pool.map(time_each, datasets)))
    return lags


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


def check_waits(record: Record, percentile: float) -> Iterator[Breach]:
    refusals = record.lags.refusals + [each for fleet in record.fleets for each in fleet.refusals]
    refusals += [Refusal("Unavailable", record.wall(read.began), read.ended_wall,
                         round(read.wait_s * 1e9), read.replica)
                 for each in (record, *record.others) for read in each.reads
                 if read.code == UNAVAILABLE]
    return check_lags(dataclasses.replace(record.lags, refusals=refusals), percentile)


def check_lags(lags: Lags, percentile: float = 99) -> Iterator[Breach]:
    for dataset, answers in lags.answers.items():
        usual = 0 if dataset in IN_STEP else LATENESS_MAX[dataset]
        for promise, cause, faults, limit in (
                ("P12", "outage", lags.outages, LATENESS_MAX[dataset] + GRACE),
                ("B10", "outage or failed writer", lags.outages + lags.graces, usual)):
            stalls = unexplained(answers, faults)
            for at in np.flatnonzero(stalls > limit + SLACK):
                yield Breach(promise, f"in '{dataset}', no {cause} explains {stalls[at] // MS} ms "
                                      f"of the wait for {answers[at, 0]}")
        calm = in_calms(answers, lags.calms)
        if dataset in IN_STEP and (not len(calm) or np.percentile(calm, percentile) > LAG_PROMISED):
            yield Breach("P8", f"in '{dataset}', of {len(calm)} pictures with no fault, "
                               f"under {percentile}% came within 10 ms")
    for began, over in lags.overstays:
        if over > SLACK:
            yield Breach("B6", f"the read at {began} outstayed its wait by {over // MS} ms")
    for refusal in lags.refusals:
        if refusal.error in ("Unavailable", "Overloaded") and not is_explained(refusal, lags):
            yield Breach("B10", f"with every group at work, a read was refused: {refusal}")


def is_explained(refusal: Refusal, lags: Lags) -> bool:
    if refusal.replica is not None:
        return not any(began < refusal.began and refusal.ended < ended
                       for began, ended in lags.calms)
    return any(began < refusal.ended and refusal.began < ended + RECOVERY
               for began, ended in lags.outages)
