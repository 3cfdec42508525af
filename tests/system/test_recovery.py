"""When a fault has ended, the cluster comes back, and gives back what the fault took."""

from pathlib import Path

from harness import Cluster, Program, eventually
from known_bugs import known_bug
from nodes import memory_mb, paused
from usage import loaded, records_stored


def test_what_a_stall_took_is_given_back(trio: Cluster) -> None:
    gateway = loaded(trio, sensors=200, rate=1000)

    def memory() -> int:
        return memory_mb(gateway.pid, "RssAnon")

    before = memory()
    with paused(trio, *trio.nodes):
        eventually(lambda: memory() > before + 60)
        peak = memory()
    stored = records_stored(trio)
    eventually(lambda: records_stored(trio) > stored)
    peak = max(peak, memory())
    eventually(lambda: memory() < (before + peak) / 2, 90)


@known_bug("the pictures that queued during a gateway's grace are answered well after its end")
def test_queued_pictures_follow_soon_after_a_dead_gateways_grace(freezeframe: Program,
                                                                 tmp_path: Path) -> None:
    scenario = tmp_path / "scenario.toml"
    scenario.write_text("""
        warmup = "1s"
        duration = "2s"
        stall_max = "580ms"
        cluster = {groups = 1, gateways = 2, lateness = "25ms", retention = "forever"}
        sensors = [
          {count = 300, timing = "offset", delay = ["2ms", "14ms"], jitter = ["0ms", "8ms"]},
          {name = "far", count = 60, rate = 50.0, timing = "poisson", delay = ["10ms", "20ms"]},
        ]
        chains = [{rate = 250.0, gap = "2ms"}]
        readers = [{rate = 300.0, wait = "3s"}]
        events = [{at = "500ms", for = "1s", do = "kill", target = "gateway"}]
    """)
    freezeframe.run("bench", scenario, "--dir", tmp_path / "run")
