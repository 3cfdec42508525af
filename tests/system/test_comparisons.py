"""A comparison means the same in every form of a condition."""

from harness import Cluster
from usage import digests, now, rows, write

HERTZ = [60.0, 59.9, 60.0, 60.2, 60.0]


def test_every_form_of_a_comparison_finds_the_same_records(trio: Cluster) -> None:
    trio("sensors", "pmu", "--add", "hz:float32")
    stamps = [write(trio, {"sensor": "pmu", "values": {"hz": hz}})[0]["stamp"] for hz in HERTZ]

    def changes(*condition: str) -> list[int]:
        return [stamps.index(event["stamp"])
                for event in rows(trio, "events", "@1", "now", "--where", *condition)]

    for dip in [("hz <= 59.9",), ("hz <= 59.9 and true",), ("hz == 59.9",), ("59.9 >= hz",),
                ("abs(hz) <= 59.9",), ("-hz >= -59.9",), ('of("pmu", hz) <= 59.9',),
                ("f <= 59.9", "--derive", "f = hz"), ("59 < hz <= 59.9",)]:
        assert changes(*dip) == [1, 2], dip
    assert changes("not (59.9 < hz < 60.1)") == [1, 2, 3, 4]
    assert changes("61 > hz > 60.1 > 0") == [3, 4]


def test_a_product_is_not_taken_for_a_glob(trio: Cluster) -> None:
    for v, v2 in (1, 1), (100, 1), (1, 200):
        write(trio, {"sensor": "bay", "values": {"V": v, "V2": v2, "I2": v2, "V*V": v2}})
    digests(trio, now())  # A trigger is tried at the stable instant of any replica.
    events = "events", "@1", "now", "--where"
    for command in ["events @1 now --wait 60s", "events @1 now --wait 60s --rank",
                    "trigger add high --before 0s --after 0s"]:
        refusal = trio(*command.split(), "--where", "V*2 > 150", expect=2)
        assert "'V * 2' for the product, or 'V**2'" in refusal.stderr
    for left, channel in ("V * 2", "V * 2"), ("V**2", "V2"), ("I*2", "I2"), ("V*V", "V*V"):
        first = rows(trio, *events, f"{left} > 150")[0]
        assert (first["channel"], first["value"]) == (channel, 200)
