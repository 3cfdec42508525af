"""Reads a COMTRADE record of 2013 as the standard says. It shares no code with the program."""

import struct
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Analog:
    phase: str
    circuit: str
    unit: str
    scale: float
    offset: float
    primary: float
    secondary: float
    side: str


class Record:
    def __init__(self, cfg: Path) -> None:
        lines = iter(line.split(",") for line in cfg.read_bytes().decode().split("\r\n"))
        self.station, self.device, year = next(lines)
        assert year == "2013"
        total, analogs, statuses = (int(count.rstrip("AD")) for count in next(lines))
        assert total == analogs + statuses
        self.analogs: dict[str, Analog] = {}
        for _ in range(analogs):
            _, name, phase, circuit, unit, a, b, _, _, _, primary, secondary, side = next(lines)
            self.analogs[name] = Analog(phase, circuit, unit, float(a), float(b), float(primary),
                                        float(secondary), side)
        self.normal_states = {line[1]: int(line[4]) for _, line in zip(range(statuses), lines)}
        self.line_frequency = float(*next(lines))
        assert next(lines) in (["0"], ["1"])
        rate, count = next(lines)
        self.start, self.trigger = ",".join(next(lines)), ",".join(next(lines))
        kind, multiplier = next(lines)[0], float(*next(lines))
        self.time_codes = next(lines)
        self.clock_quality, self.leap_second = next(lines)

        rows = _rows(cfg.with_suffix(".dat").read_bytes(), kind, analogs, statuses)
        assert [row[0] for row in rows] == list(range(1, int(count) + 1))
        tick = multiplier * (1 if len(self.start.split(".")[1]) > 6 else 1000)
        self.nanos = [round(i * 1e9 / float(rate) if float(rate) else (row[1] or 0) * tick)
                      for i, row in enumerate(rows)]
        self.values: dict[str, list[float | None]] = {
            name: [row[2 + i] for row in rows]
            for i, name in enumerate([*self.analogs, *self.normal_states])}
        for name, analog in self.analogs.items():
            self.values[name] = [None if raw is None else analog.scale * raw + analog.offset
                                 for raw in self.values[name]]


def _rows(dat: bytes, kind: str, analogs: int, statuses: int) -> list[list[float | None]]:
    if kind == "ASCII":
        return [[float(cell) if cell else None for cell in line.split(b",")]
                for line in dat.splitlines()]
    assert kind == "FLOAT32"
    first = 2 + analogs
    return [[*row[:first], *(row[first + i // 16] >> i % 16 & 1 for i in range(statuses))]
            for row in struct.iter_unpack(f"<II{analogs}f{(statuses + 15) // 16}H", dat)]
