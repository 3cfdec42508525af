"""A short audit, and the faults that its checker must notice. docs/promises.md describes both."""

import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
from harness import PROGRAM, ROOT

AUDIT = ROOT / "tests" / "audit"
sys.path.insert(0, str(AUDIT))
from audit.bays import first_unheld  # noqa: E402
from audit.checker import check  # noqa: E402
from audit.frames import NEVER, Refusal, Subscription  # noqa: E402
from audit.lag import check_lags  # noqa: E402
from audit.record import (Backup, Gap, Hold, Ill, Lags, Read, Record, Row,  # noqa: E402
                          Status, Write)

MS, S = 10**6, 10**9

# Each of these is played in a run of its own.
NO_RIGHT_CLOCK = ["start_group_with_no_right_clock", "start_group_with_one_wrong_time"]
TWO_CLOCKS = ["start_group_with_wrong_clocks", "step_two_clocks"]
SECOND_FAULTS = ["strike_beside_a_newcomer", "strike_after_losing_a_site",
                 "reset_two_beside_dead_nodes", "black_out"]


def audit(folder: Path, *options: str) -> None:
    subprocess.run([sys.executable, AUDIT / "run_audit.py", "--program", PROGRAM, "--dir", folder,
                    "--seconds", "0", "--period", "0.025", *options], check=True)


@pytest.mark.parametrize("seed", ["1", "6"])  # The second has a retention, and replaces unasked.
def test_every_promise_holds_through_every_kind_of_fault(tmp_path: Path, seed: str) -> None:
    audit(tmp_path, "--seed", seed, "--without", *NO_RIGHT_CLOCK, TWO_CLOCKS[0], *SECOND_FAULTS)


@pytest.mark.parametrize("seed", ["1", "6"])
def test_every_promise_holds_when_faults_of_clocks_overlap(tmp_path: Path, seed: str) -> None:
    audit(tmp_path, "--seed", seed, "--without", NO_RIGHT_CLOCK[1], *SECOND_FAULTS)


def test_a_second_fault_needs_no_operator_and_loses_nothing(tmp_path: Path) -> None:
    audit(tmp_path, "--seed", "2", "--only", *SECOND_FAULTS)


def test_every_promise_holds_with_a_tier_that_fails(tmp_path: Path) -> None:
    audit(tmp_path, "--seed", "6", "--seconds", "40", "--tier", "--only", "lose_tier", "kill_node",
          "kill_cluster", "wipe_disk", "replace_node", "add_hold", "drop_hold", "change_retention")


def test_triggers_miss_no_fault_while_sensors_and_nodes_come_and_go(tmp_path: Path) -> None:
    audit(tmp_path, "--seed", "3", "--seconds", "30", "--triggers", "--only", "replace_watcher",
          "kill_node", "kill_cluster")


@pytest.mark.parametrize(("starts_ms", "kept_to_ms"), [
    ([0], 101), ([0, 352], 101), ([0, 348], 449), ([696, 0, 348, 1100], 797)])
def test_the_audit_awaits_the_expiry_of_no_instant_that_the_next_hold_keeps(
        starts_ms: list[int], kept_to_ms: int) -> None:
    spans = [(start * MS, (start + 100) * MS) for start in starts_ms]
    assert first_unheld(100 * MS, spans) == kept_to_ms * MS + 1


def test_writers_with_spools_and_a_consumer_lose_and_repeat_nothing(tmp_path: Path) -> None:
    audit(tmp_path, "--seed", "5", "--seconds", "20", "--bridges", "--only", "kill_bridge",
          "kill_node", "kill_cluster", "pause_node")


def test_a_group_that_starts_with_two_wrong_clocks_saves_nothing_ahead(tmp_path: Path) -> None:
    audit(tmp_path, "--seed", "1", "--only", TWO_CLOCKS[0])


def test_clocks_that_jump_as_a_group_starts_change_no_verdict(tmp_path: Path) -> None:
    audit(tmp_path, "--seed", "1", "--only", *TWO_CLOCKS, "kill_writer")


def test_a_group_that_starts_with_no_right_clock_saves_nothing_ahead(tmp_path: Path) -> None:
    audit(tmp_path, "--seed", "1", "--only", NO_RIGHT_CLOCK[0])


def test_a_group_that_starts_with_one_wrong_time_saves_nothing_ahead(tmp_path: Path) -> None:
    audit(tmp_path, "--seed", "1", "--only", NO_RIGHT_CLOCK[1])


@pytest.mark.alone
def test_every_promise_holds_while_a_time_service_corrects_the_machine(tmp_path: Path) -> None:
    audit(tmp_path, "--seed", "1", "--seconds", "15", "--corrections",
          "--only", "slew_every_clock", "nudge_every_clock")


@pytest.mark.alone
def test_a_step_of_the_whole_machine_gives_no_frame_two_verdicts(tmp_path: Path) -> None:
    audit(tmp_path, "--seed", "1", "--corrections", "--only", "step_every_clock")


class Example(Record):
    """A small record in which every promise holds."""

    def __init__(self) -> None:
        super().__init__(retention=None, holds=[Hold(10, 20)], backups=[Backup(8, 35)])
        self.cause = Write(1, "a", seq=1, time=10, sent=1, status="saved", stamp=10)
        self.effect = Write(2, "b", causes=(1,), sent=2, status="saved", stamp=20)
        self.late = Write(3, "a", seq=2, time=5, sent=3, status="late")
        self.in_doubt = Write(4, "b", sent=4)
        self.retry = Write(1, "a", seq=1, time=10, sent=5, status="saved", stamp=10)
        self.conflict = Write(5, "a", seq=1, reuses_key=True, sent=6, status="conflict")
        self.lifted = Write(6, "a", seq=3, time=40, after_read=35, sent=8, status="saved", stamp=40)
        self.writes = [self.cause, self.effect, self.late, self.in_doubt, self.retry,
                       self.conflict, self.lifted]
        rows = [Row(1, "a", 10, 10, True), Row(2, "b", 20, 20, True), Row(4, "b", 30, 30, True),
                Row(6, "a", 40, 40, True)]
        self.late_row = Row(3, "a", 5, 5, True)
        self.picture = Read("picture", 35, ended=7, rows=[rows[0], rows[2]])
        self.all = Read("range", 50, replica=0, final=True, ended=9, fingerprint="x", rows=rows)
        self.again = Read("range", 50, replica=1, ended=9, fingerprint="x", rows=list(rows))
        self.digest = Read("digest", 25, ended=9, counts={"": 2})
        self.summary = Read("summary", 50, 10, ended=9, counts={"a": 1, "b": 2})
        self.late_log = Read("late", 50, began=9, rows=[self.late_row])
        self.refused = Read("picture", 15, wait_s=1, began=1, ended=2, ended_wall=10**9, code=3)
        self.view = Read("range", 9, revision=45, chose_revision=True, began=8, ended=9,
                         fingerprint="v", late=[self.late_row])
        self.same_view = Read("range", 9, revision=45, ended=9, fingerprint="v",
                              late=[self.late_row])
        self.older_view = Read("picture", 9, revision=30, ended=9)
        self.newer_view = Read("picture", 9, revision=50, ended=9, late=[self.late_row])
        self.noticing = Read("range", 9, began=8, ended=9, noticed=1)
        self.gaps = Read("gaps", 50, final=True, ended=9, gaps=[Gap("a", 10, 40)])
        self.some_gaps = Read("gaps", 30, 20, ended=9, gaps=[Gap("a", 20, 30)])
        self.status = Status(3, 4, frontier=15, states={"node-0": "down", "node-1": "member"})
        self.statuses, self.deaths = [self.status], [Ill("node-0", 2, 5), Ill("node-1", 3.5, 5)]
        self.reads = [self.picture, self.all, self.again, self.digest, self.summary, self.late_log,
                      self.noticing, self.refused, self.view, self.same_view, self.older_view,
                      self.newer_view, self.gaps, self.some_gaps]
        self.reports = [200_250_000, 300_250_000, 400_250_000]
        self.subscriptions = [Subscription(10, 100_250_000, self.reports)]


def change(*targets: object, **fields: object) -> None:
    for target in targets:
        vars(target).update(fields)


def alter_row(read: Read, **fields: int) -> None:
    read.rows[0] = read.rows[0]._replace(**fields)  # type: ignore[arg-type]


def expire_a_held_instant(record: Example) -> None:
    record.retention = 1
    change(record.refused, code=4, error="expired")


def expire_despite_a_longer_retention(record: Example) -> None:
    change(record, retention=1, holds=[], reprieves=[(-S, NEVER)])
    change(record.refused, code=4, error="expired")


def refuse_as_expired(record: Example) -> None:
    record.retention = 60 * S
    change(record.in_doubt, status="unknown", error="it is past the retention")


def refuse_a_held_key(record: Example) -> None:
    change(record, retention=1)
    change(record.cause, record.retry, time=None)
    change(record.retry, status="unknown", error="it is past the retention", answered=9)


def save_in_an_absence(record: Example) -> None:
    change(record.lifted, stamp=S)
    record.gaps.gaps.append(Gap("a", 50, 2 * S))


def call_future_under_one_wrong_node(record: Example) -> None:
    record.wrong_clocks.append(Ill("node-0", 0, 9))
    change(record.late, status="future")


def retry_as_future(record: Example, abandoned: float) -> None:
    """The nodes' clocks are wrong from 20 to 30, between a sending and its retry."""
    record.wrong_clocks += [Ill("node-0", 20, 30), Ill("node-1", 20, 30)]
    record.writes += [Write(7, "a", seq=4, time=60, sent=10, abandoned=abandoned),
                      Write(7, "a", seq=4, time=60, sent=50, answered=51, status="future")]


@pytest.mark.parametrize("abandoned", [15, 25])
def test_only_a_script_that_met_wrong_clocks_excuses_its_retry(abandoned: float) -> None:
    record = Example()
    retry_as_future(record, abandoned)
    assert any(breach.promise == "D3" for breach in check(record)) == (abandoned < 20)


@pytest.mark.parametrize("shared_revision", [29, 30])
def test_a_restored_cluster_binds_its_original_only_up_to_the_backup(shared_revision: int) -> None:
    change(record := Example(), shared_revision=shared_revision)
    record.reads.append(Read("range", 9, revision=30, restored=True, late=[record.late_row]))
    change(record.older_view, revision=31)
    assert any(breach.promise == "late view" for breach in check(record)) == (shared_revision == 30)


PLANTED: list[tuple[str, Callable[[Example], object]]] = [
    ("lacks 1", lambda r: r.again.rows.pop()),
    ("lacks 1", lambda r: (r.all.rows.pop(), r.again.rows.pop())),
    ("lacks 1", lambda r: change(r.picture, rows=r.all.rows[:2])),
    ("lacks 1", lambda r: alter_row(r.picture, stamp=11)),
    ("1 too many", lambda r: r.again.rows.append(r.again.rows[-1])),
    ("1 too many", lambda r: r.picture.rows.append(r.all.rows[-1])),
    ("out of order", lambda r: r.again.rows.reverse()),
    ("nobody sent", lambda r: alter_row(r.picture, intact=False)),
    ("nobody sent", lambda r: alter_row(r.picture, number=99)),
    ("nobody sent", lambda r: alter_row(r.picture, time=11)),
    ("counts 1", lambda r: r.digest.counts.update({"": 1})),
    ("counts 3", lambda r: r.summary.counts.update(b=3)),
    ("differs", lambda r: change(r.again, fingerprint="y")),
    ("a rejected record is in", lambda r: r.all.rows.insert(0, r.late_row)),
    ("a rejected record is in", lambda r: change(r.in_doubt, status="invalid")),
    ("two verdicts", lambda r: change(r.retry, stamp=11)),
    ("a second record", lambda r: change(r.conflict, status="saved", stamp=60)),
    ("called a conflict", lambda r: change(r.retry, status="conflict")),
    ("without", lambda r: change(r.effect, causes=(3,))),
    ("without", lambda r: change(r.effect, causes=(6,))),
    ("that caused it", lambda r: change(r.lifted, after_read=40)),
    ("is stamped after", lambda r: change(r.cause, seq=9)),
    ("of saved causes", lambda r: change(r.late, status="cause_rejected", causes=(1,))),
    ("was moved", lambda r: change(r.lifted, time=37)),
    ("stable already", lambda r: change(r.in_doubt, sent=8)),
    ("no time of its own", lambda r: change(r.late, time=None)),
    ("only writer", lambda r: change(r.conflict, status="invalid")),
    ("lacks [3]", lambda r: r.late_log.rows.clear()),
    ("saved: [3]", lambda r: r.late_log.rows.append(r.late_row)),
    ("lacks [3]", lambda r: change(r, r.late_log, retention=S, start=4, rows=[])),
    ("lacks the late", lambda r: r.same_view.late.clear()),
    ("lacks the late", lambda r: r.newer_view.late.clear()),
    ("lacks the late", lambda r: change(r.view, r.same_view, late=[])),
    ("lacks the late", lambda r: change(r.older_view, revision=45)),
    ("differs", lambda r: change(r.same_view, fingerprint="w")),
    ("twice", lambda r: r.view.late.append(r.late_row)),
    ("no late record", lambda r: change(r.late, status="future")),
    ("no late record", lambda r: r.view.late.append(r.all.rows[0])),
    ("no late record", lambda r: change(r.view, late=[r.late_row._replace(stamp=6)])),
    ("lacks 1", lambda r: change(r.newer_view, end=15)),
    ("in place of", lambda r: r.reports.pop(0)),
    ("in place of", lambda r: r.reports.pop(1)),
    ("in place of", lambda r: r.reports.append(r.reports[-1])),
    ("told of 0", lambda r: change(r.noticing, noticed=0)),
    ("printed", lambda r: change(r.refused, printed=1)),
    ("refused before", lambda r: change(r.refused, ended=1.5)),
    ("exited 3", lambda r: change(r.refused, final=True)),
    ("exited -6", lambda r: change(r.refused, code=-6)),
    ("still be kept", lambda r: change(r.refused, code=4, error="expired")),
    ("still be kept", expire_a_held_instant),
    ("still be kept", expire_despite_a_longer_retention),
    ("long after", lambda r: change(r.refused, ended=60)),
    ("saved ahead", lambda r: change(r.effect, stamp=S)),
    ("answered already", lambda r: change(r.digest, end=10 * S)),
    ("before its time", lambda r: change(r.late, time=S)),
    ("before its time", lambda r: change(r.late, time=S // 100)),
    ("had not expired", refuse_a_held_key),
    ("has a record at", save_in_an_absence),
    ("differ in", lambda r: r.some_gaps.gaps.clear()),
    ("differ in", lambda r: r.some_gaps.gaps.append(Gap("b", 20, 25))),
    ("`status` exited", lambda r: change(r.status, code=1)),
    ("frontier ahead", lambda r: change(r.status, frontier=5 * S)),
    ("stable already", lambda r: change(r.status, frontier=40)),
    ("is down", lambda r: r.status.states.update({"node-0": "member"})),
    ("calls a group lost", lambda r: r.status.held_by.append({"kind": "lost"})),
    ("lacks [3]", lambda r: change(r.late_log, restored=True, rows=[])),
    ("of the present", lambda r: change(r, r.late, timed=True, punctual=True)),
    ("not far ahead", call_future_under_one_wrong_node),
    ("sent in order", lambda r: change(r.late, status="out_of_order", answered=9)),
    ("ever full", lambda r: change(r.conflict, status="overloaded")),
    ("had not expired", refuse_as_expired),
    ("only writer", lambda r: change(r.conflict, status="invalid", rivalled=True)),
    ("came first", lambda r: change(r, r.late, timed=True, status="cause_rejected", causes=(4,))),
    ("a backup ends", lambda r: r.backups.append(Backup(8, 34))),
    ("in 'relays'", lambda r: r.beside("relays").troubles.append("a crash")),
    ("the upgrade", lambda r: change(r, r.refused, upgrades=[(0, 3)], code=5)),
    ("a crash", lambda r: r.troubles.append("a crash")),
]


def test_the_checker_passes_a_sound_record() -> None:
    assert check(Example()) == []


@pytest.mark.parametrize("words, plant", PLANTED)
def test_the_checker_notices(words: str, plant: Callable[[Example], object]) -> None:
    plant(record := Example())
    assert any(words in breach.what for breach in check(record)), check(record)


def lags_with(*waits: tuple[float, float]) -> Lags:
    answers = np.array([(1, 1.004), *waits]) * S
    return Lags({"arrays": answers.astype(np.int64)}, outages=[(20 * S, 23 * S)],
                graces=[(30 * S, 31 * S)], calms=[(0, 10 * S)])


@pytest.mark.parametrize("asked, answered, broken", [
    (21, 24, []),  # An outage, and the recovery from it.
    (19.8, 25.2, []),
    (18, 24, ["P12", "B10"]),
    (21, 27, ["P12", "B10"]),
    (30, 30.7, []),  # A gateway's grace.
    (30, 30.9, ["P12"]),
    (40, 40.2, []),
    (40, 40.4, ["B10"]),
    (2, 2.01, []),
    (2, 2.02, ["P8"]),
])
def test_only_a_fault_excuses_a_wait(asked: float, answered: float, broken: list[str]) -> None:
    assert [breach.promise for breach in check_lags(lags_with((asked, answered)))] == broken


@pytest.mark.parametrize("asked, replica, broken", [
    (21, None, []), (30, None, ["B10"]), (30, 0, []), (2, 0, ["B10"])])
def test_only_a_fault_excuses_a_refusal(asked: int, replica: int | None, broken: list[str]) -> None:
    lags = lags_with()
    lags.refusals.append(Refusal("Unavailable", asked * S, asked * S + 1, 0, replica))
    assert [breach.promise for breach in check_lags(lags)] == broken


def test_nothing_excuses_a_read_that_outstays_its_wait() -> None:
    lags = lags_with()
    lags.overstays.append((21 * S, S))
    assert [breach.promise for breach in check_lags(lags)] == ["B6"]
