"""Asks of each record that a script could not save whether the reason can have applied to it."""

from collections import defaultdict
from collections.abc import Iterator

from .history import History
from .record import AHEAD_MAX, MAX_SKEW, Breach, Ill, Record, Write

CLOCK_ERROR_MAX = MAX_SKEW // 2  # A gateway's clock gives way to the nodes' once it is so far off.
AGREED = 1_000_000  # Clocks that are so close are left alone.
START_S = 1  # Until a script has read its clock.
AFTERMATH_S = 5  # For a clock to be outvoted, or a cut connection to be made again.


def _met(ills: list[Ill], began: float, ended: float) -> set[str]:
    return {ill.host for ill in ills if ill.began < ended and began < ill.ended + AFTERMATH_S}


def _was_misled(write: Write, record: Record, until: float) -> bool:
    """Its script had started with a wrong clock, or enough nodes' were wrong to outvote it."""
    ills = [ill for ill in record.wrong_clocks if ill.host.startswith("node")
            or ill.began - START_S < write.script_began < ill.ended]
    hosts = _met(ills, write.sent, until)
    return write.host in hosts or sum(host.startswith("node") for host in hosts) > 1


def _was_failed(write: Write, record: Record, until: float) -> bool:
    return (_was_misled(write, record, write.answered)
            or write.host in _met(record.cuts, write.sent, until))


class Reasons:
    """Each method gives what is wrong with a verdict of that name, if anything is."""

    def __init__(self, record: Record, history: History) -> None:
        self._record, self._history = record, history
        self._first_use: dict[tuple[str, int | None], Write] = {}
        self._by_sensor: dict[str, list[Write]] = defaultdict(list)
        for write in record.writes:
            self._first_use.setdefault((write.sensor, write.seq), write)
            self._by_sensor[write.sensor].append(write)

    def late(self, write: Write) -> Breach | None:
        record = self._record
        if write.time is None:
            return Breach("P10", "a record with no time of its own was rejected")
        ahead = AHEAD_MAX if _met(record.wrong_clocks, write.sent, write.answered) else AGREED
        if write.time > record.wall(write.answered) + ahead:
            return Breach("P9", "a record was late before its time had come")
        if record.timed and write.punctual and not _was_failed(write, record, write.answered):
            return Breach("P10", "a sound script's record of the present was late")
        return None

    def future(self, write: Write) -> Breach | None:
        first = self._history.sendings[write.number][0]
        if write.time is None:
            return Breach("P10", "a record with no time of its own was rejected")
        # A sending with no answer may have been judged, and a retry then gets that verdict.
        if any(_was_misled(each, self._record, each.answered if each.status else each.abandoned)
               for each in self._history.sendings[write.number]):
            return None
        if write.time < self._record.wall(first.sent) + MAX_SKEW - CLOCK_ERROR_MAX:
            return Breach("D3", "a record that was not far ahead was called `future`")
        return None

    def out_of_order(self, write: Write) -> Breach | None:
        """Each run of a script sends in order, so only another run can have gone past it."""
        sendings = self._history.sendings[write.number]
        last = max(each.sent for each in sendings if each.sent < write.answered)
        if any((other.seq or 0) > (write.seq or 0) and other.sent < last
               for other in self._by_sensor[write.sensor]):
            return None
        return Breach("P10", "a record that was sent in order was called `out_of_order`")

    def cause_rejected(self, write: Write) -> Breach | None:
        if all(self._was_there(cause, write) for cause in write.causes):
            return Breach("P5", "an effect of saved causes was rejected")
        if self._record.timed and all(self._was_on_its_way(cause, write) for cause in write.causes):
            return Breach("D5", "an effect was rejected, though its cause came first and is saved")
        return None

    def _is_kept(self, cause: Write, effect: Write) -> bool:
        at = min(self._record.wall(cause.sent), cause.time or 2**63) - 10**9
        return self._record.retention is None or self._record.keeps(
            at, at, self._record.wall(effect.answered))

    def _was_there(self, number: int, effect: Write) -> bool:
        cause = self._history.sendings[number]
        return self._is_kept(cause[0], effect) and any(
            each.status == "saved" and each.answered < effect.sent for each in cause)

    def _was_on_its_way(self, number: int, effect: Write) -> bool:
        """It may be given up only if its writer fails."""
        cause = self._history.sendings[number][0]
        return (number in self._history.stamps and self._is_kept(cause, effect)
                and not _was_failed(cause, self._record, effect.answered))

    def conflict(self, write: Write) -> Breach | None:
        return None if write.reuses_key else Breach("retry", "a true retry was called a conflict")

    def overloaded(self, write: Write) -> Breach | None:
        return Breach("P10", "a record was `overloaded`, though no buffer is ever full here")

    def invalid(self, write: Write) -> Breach | None:
        if write.rivalled and write.seq is None:
            return None
        return Breach("P10", "a sound record of a sensor's only writer was refused")

    def unknown(self, write: Write) -> Breach | None:
        record = self._record
        first = self._first_use[write.sensor, write.seq] if write.seq else write
        at = first.time or record.wall(first.sent) - 10**9  # It is stamped by its writer's clock.
        last = max(at, record.wall(first.answered))
        if first.number in self._history.stamps:
            at = last = self._history.stamps[first.number]
        if write.rivalled or (record.retention and "retention" in write.error
                              and not record.keeps(at, last, record.wall(write.answered))):
            return None
        return Breach("D2", "a record of a sensor's only writer was refused, and had not expired")


def check_reasons(record: Record, history: History) -> Iterator[Breach]:
    reasons = Reasons(record, history)
    for write in record.writes:
        if write.status not in (None, "saved"):
            if breach := getattr(reasons, str(write.status))(write):
                yield Breach(breach.promise, f"{breach.what}: {write}")
