"""A COMTRADE record is stored as its counts, and reads just as if it were not."""

from pathlib import Path

from harness import Cluster
from usage import rows

SPAN = ("2024-01-01T00:00:00Z", "2025-01-01T00:00:00Z")


def write_record(path: Path, minute: int, last_scale: float) -> Path:
    scales = [(0.001, 0), (1, 0), (-0.0197614394128323, 25.37), (0.5, 0), (last_scale, 0)]
    start = f"15/03/2024,10:{minute:02}:00.000000"
    lines = ["station,relay,2013", "5,5A,0D",
             *(f"{n},c{n},A,,V,{a},{b},0,-32767,32767,1,1,P" for n, (a, b) in enumerate(scales, 1)),
             "50", "1", "1000,300", start, start, "ASCII", "1", "0,0", "0,0"]
    path.write_text("\n".join(lines) + "\n")
    path.with_suffix(".dat").write_text("".join(
        f"{n + 1},{n * 1000},{n},{-n},{n * n % 999},{n or ''},{n}\n" for n in range(300)))
    return path


def test_only_channels_that_read_the_same_are_stored_as_counts(trio: Cluster,
                                                               tmp_path: Path) -> None:
    files = [write_record(tmp_path / f"{minute}.cfg", minute, 0.3 * minute) for minute in (1, 2)]
    trio("import", *files, "--sensor", "relay", "--dataset", "counted")
    trio("import", *files, "--sensor", "relay", "--dataset", "open", "--keep-open")
    trio("dataset", "finish", "open")
    for name, counted in ("counted", 3), ("open", 0):
        channels = trio.json("sensors", "--dataset", name, "--json")["sensors"][0]["channels"]
        assert [each["type"] for each in channels] == (["int32"] * counted + ["float64"] * 5)[:5]
    read = rows(trio, "range", *SPAN, "--dataset", "counted")
    assert read == rows(trio, "range", *SPAN, "--dataset", "open")
    assert [each["values"]["c1"] for each in read] == [0.001 * n for n in range(300)] * 2
    assert rows(trio, "range", *SPAN, "--dataset", "counted", "--counts")[9]["values"]["c1"] == 9
