"""When a fault has ended, the cluster comes back, and gives back what the fault took."""

from harness import Cluster, eventually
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
