"""An effect whose cause has been evicted holds no picture back while the tier is down."""

from harness import eventually
from tiers import Site, await_eviction, fill, site, troubles
from usage import Script, now, record, write
from wire import checksum, f64

__all__ = ["site"]


def before_verdict(token: str, untimed_value: float | None = None) -> str:
    """The token as it is before the verdict, in the first group."""
    kind, stamp, place, *key, _ = token.split("-")
    if untimed_value is not None:
        content = (checksum(f64(untimed_value)) % (2**24 - 1) + 1) << 22
        stamp = f"{2**64 - 2**62 + 1 + content:x}"
    body = "-".join([kind, stamp, place[:-4] + "0001", *key])
    return f"{body}-{checksum(body.encode()) & 0xFFFF:04x}"


def test_an_effect_does_not_wait_for_the_tier(site: Site) -> None:
    cluster = site.tiered(site.folder())
    older, latest = (each["token"] for each in write(cluster, record("relay"), record("relay")))
    [counted] = write(cluster, {"sensor": "meter", "seq": 1, "values": {"v": 1.5}})
    fill(cluster)
    await_eviction(cluster)
    cluster("dataset", "set", "live", "--lateness", "5s")
    script = Script(cluster)
    script.save("breaker", time=now(0.05))
    recent = write(cluster, record("other"), record("other"))[0]["token"]

    (site.path / "tier").rename(site.path / "away")
    eventually(lambda: troubles(cluster))
    for cause in *map(before_verdict, [older, latest, recent]), older:
        script.send(record("breaker", time=now(0.05), causes=[cause]))
    cluster("at", now(0.1), "--sensors", "breaker", "--wait", "30s")
    assert [script.answer()["status"] for _ in range(3)] == ["cause_rejected", "saved", "saved"]
    assert script.answer()["status"] == "saved"
    for value, status in (1.5, "saved"), (2.5, "cause_rejected"):
        causes = [before_verdict(counted["token"], value)]
        assert script.write(record("breaker", time=now(0.05), causes=causes))["status"] == status
