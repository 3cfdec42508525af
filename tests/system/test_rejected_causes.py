"""An effect of a rejected cause gets its verdict, whichever token names that cause."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, eventually
from python_package import freezeframe as ff
from usage import now


def test_a_cause_was_rejected_a_while_before_its_effect_came(trio: Cluster) -> None:
    store = ff.connect(trio.file)
    relays, breakers = store.writer(), store.writer()

    def report() -> bool:
        return bool(relays.append("relay", {"v": 0}).status == "saved")

    def verdict_of_an_effect() -> str:
        cause = relays.append("relay", {"v": 1}, time=now(-60))
        token = cause.token
        assert cause.status == "late"
        for _ in range(20):
            assert report()
            time.sleep(0.01)
        effect = breakers.append("breaker", {"v": 1}, causes=[token])
        with ThreadPoolExecutor() as pool:
            verdict = pool.submit(lambda: str(effect.status))
            eventually(lambda: report() and verdict.done())  # An idle writer forgets its verdicts.
        return verdict.result()

    # A writer remembers verdicts only once it has been asked about a cause.
    assert [verdict_of_an_effect() for _ in range(3)] == ["cause_rejected"] * 3
