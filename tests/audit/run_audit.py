#!/usr/bin/python3
"""Records what clients send and get back while things fail, and checks it against each promise.

A seed fixes the choice of faults, but not their timing. A run that fails keeps its folder.
"""

import argparse
import os
import random
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from audit.checker import check
from audit.drills import run_drills
from audit.lag import check_waits, describe_lags
from audit.power import PoweredSite
from audit.record import Record
from audit.shifted_clock import own_clock_file, shifted_clock_env
from audit.site import Client, Site, release_of
from audit.trial import NODES, SCRIPT_HOSTS, Features, Trial, visit

# Whatever a run starts or mounts ends with it, and none of its packets can leave.
UNSHARE = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]


def parse_options() -> argparse.Namespace:
    built = Path(__file__).resolve().parents[2] / "build" / "freezeframe"
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--seconds", type=float, default=60, help="of faults, at least")
    parser.add_argument("--period", type=float, default=0.005, help="between a sensor's records")
    parser.add_argument("--program", type=Path, default=built)
    parser.add_argument("--dir", type=Path, help="where to make the run's folder")
    parser.add_argument("--cluster", type=Path,
                        help="load this new, empty cluster, and leave its faults to the caller")
    parser.add_argument("--upgrade-from", type=Path, metavar="PROGRAM",
                        help="start with this release, and keep it for scripts and readers")
    parser.add_argument("--power-loss", action="store_true",
                        help="a killed node loses what it had not synced; needs loop devices")
    parser.add_argument("--timed", action="store_true",
                        help="also judge all that depends on time; needs cores to spare")
    parser.add_argument("--percentile", type=float, default=99,
                        help="with --timed, of the pictures that must come within 10 ms")
    parser.add_argument("--tier", action="store_true",
                        help="give every dataset a tier, and make that fail too")
    parser.add_argument("--classes", action="store_true",
                        help="give two datasets a second class, and read each class by itself")
    parser.add_argument("--triggers", action="store_true",
                        help="add triggers, and check each firing and its held span")
    parser.add_argument("--rollups", action="store_true",
                        help="keep rollups, and ask for summaries again once the records are gone")
    parser.add_argument("--bridges", action="store_true",
                        help="add writers with spools and a consumer, and kill those too")
    parser.add_argument("--only", nargs="+", default=[], metavar="FAULT",
                        help="draw only these, by their names in the folder's events.log; "
                             "or play only these drills")
    parser.add_argument("--without", nargs="+", default=[], metavar="FAULT",
                        help="draw all but these")
    parser.add_argument("--clocks-apart", action="store_true",
                        help="let no two faults of clocks overlap")
    parser.add_argument("--corrections", action="store_true",
                        help="also correct every clock at once, the auditor's too")
    parser.add_argument("--drills", action="store_true",
                        help="play the fixed sequences instead of drawn faults; needs root")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.cluster and options.timed:
        parser.error("with --cluster the outages are not known, so judge the printed waits")
    if options.cluster and options.corrections:
        parser.error("with --cluster the nodes' clocks are not ours to correct")
    if options.upgrade_from and release_of(options.upgrade_from) < (0, 8):
        parser.error("only release 0.8.0 or later can be upgraded under load")
    return options


def make_record(options: argparse.Namespace, folder: Path) -> Record:
    program = options.upgrade_from or options.program
    upgrade_to = options.upgrade_from and options.program
    if options.cluster:
        client = Client(program, options.cluster, folder)
        return visit(client, options.seed, options.seconds, options.period, upgrade_to)
    kind = PoweredSite if options.power_loss else Site
    site = kind(program, folder, NODES, SCRIPT_HOSTS, options.isolated)
    trial = Trial(site, options.seed, options.timed, options.only, options.without,
                  options.clocks_apart)
    try:
        if options.drills:
            run_drills(site, trial.record, options.only)
        else:
            trial.run(options.seconds, options.period, upgrade_to,
                      Features(options.tier, options.classes, options.triggers, options.rollups,
                               options.bridges))
    finally:
        site.close()
    trial.record.troubles += site.crashes
    return trial.record


def describe_features(record: Record) -> Iterator[str]:
    """Shows how much their checks had to go by."""
    answered = [read for read in record.reads if read.code == 0]
    if record.classes:
        kinds = dict(Counter(read.kind for read in answered if read.of_class))
        yield f"classes: {len(record.moves)} moves; reads of one class: {kinds}"
    for trigger in record.triggers:
        for firings, holds in trigger.listings[-1:]:
            yield f"trigger '{trigger.name}': {len(firings)} firings in {len(holds)} holds"
    if rolled_up := [read for read in answered if record.rolls_up(read)]:
        past = sum(not record.keeps(read.start, read.end, read.ended_wall) for read in rolled_up)
        yield f"rollups: {len(rolled_up)} summaries of whole steps, {past} past the retention"


def main() -> int:
    options = parse_options()
    if options.corrections and not own_clock_file():
        with tempfile.NamedTemporaryFile(suffix=".clock", dir=options.dir) as file:
            env = os.environ | shifted_clock_env(options.program, Path(file.name))
            return subprocess.run([sys.executable, *sys.argv], env=env).returncode
    if not options.cluster and not options.isolated:
        if subprocess.run([*UNSHARE, "true"]).returncode == 0:
            os.execvp(UNSHARE[0], [*UNSHARE, sys.executable, *sys.argv, "--isolated"])
        if options.power_loss or options.drills:
            sys.exit("--power-loss and --drills need root, for namespaces")
        print("With no namespaces, no link is cut and no disk is filled.")
    folder = Path(tempfile.mkdtemp(prefix=f"audit-{options.seed}-", dir=options.dir))
    record = make_record(options, folder)
    breaches = [*check(record), *(check_waits(record, options.percentile) if options.timed else ())]
    for each in record, *record.others:
        print(f"{each.dataset}: writes:", dict(Counter(write.status for write in each.writes)),
              "reads, by exit code:", dict(Counter(read.code for read in each.reads)))
    for fleet in record.fleets:
        print(f"{fleet.dataset}: {len(fleet.stored)} stored, {len(fleet.rejected)} rejected;",
              "reads:", dict(Counter(read.kind for read in fleet.reads)),
              dict(Counter(refusal.error for refusal in fleet.refusals)))
    late = [len(read.late) for read in record.reads if read.revision]
    late += [len(read.late) for fleet in record.fleets for read in fleet.reads if read.revision]
    print(f"with late records: {len(late)} reads, of which {sum(map(bool, late))} had some")
    print(*describe_features(record), *describe_lags(record.lags), sep="\n")
    for promise, count in Counter(breach.promise for breach in breaches).items():
        for breach in [breach for breach in breaches if breach.promise == promise][:5]:
            print(f"BROKEN {promise} ({count} times): {breach.what}")
    if breaches:
        record.save(folder / "record.pickle")
        print(f"seed {options.seed} failed; see {folder}")
        return 1
    for disk in filter(os.path.ismount, folder.iterdir()):
        subprocess.run(["umount", disk], check=True)
    shutil.rmtree(folder)
    print(f"seed {options.seed} kept every promise")
    return 0


if __name__ == "__main__":
    sys.exit(main())
