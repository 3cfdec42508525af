"""Ends a run by letting its records expire. Rollups and held spans must then answer as before."""

import dataclasses
import random
import time

from .jobs import wait_for
from .readers import perform, reads_of_holds
from .record import AHEAD_MAX, EXPIRED, HOLD_TRAIL, LAST_RETENTION, ROLLUP_STEP, Read, Record
from .site import PATIENCE_S, Client

REPEATS = 30


def start_rollups(client: Client, record: Record) -> None:
    wait_for(record, "rollups", lambda: client.operate("dataset", "set", record.dataset,
                                                       "--rollup", f"{ROLLUP_STEP}ns"))
    record.rolled_up_from = time.time_ns()


def outlive_records(client: Client, record: Record, seed: int) -> None:
    def ask(read: Read, replica: int) -> Read:
        return perform(client, record.dataset, dataclasses.replace(
            read, replica=replica, server="", wait_s=PATIENCE_S / 3, final=True, restored=False))

    record.cut_short = time.time_ns()
    wait_for(record, "the last retention", lambda: client.operate(
        "dataset", "set", record.dataset, "--retention", f"{LAST_RETENTION}ns", "--yes"))
    past_all = Read("digest", max([record.cut_short + AHEAD_MAX,
                                   *(hold.end + HOLD_TRAIL + 1 for hold in record.holds)]))
    wait_for(record, "every record to expire",
             lambda: all(ask(past_all, replica).code == EXPIRED for replica in range(3)))
    client.note("every record has expired")
    summaries = sorted(filter(record.rolls_up, record.reads),
                       key=lambda read: read.end - read.start)
    again = [*random.Random(seed).sample(summaries, min(len(summaries), REPEATS)),
             *summaries[-1:], *reads_of_holds(record)]
    record.reads += [ask(read, replica) for read in again for replica in range(3)]
