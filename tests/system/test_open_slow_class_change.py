import time

from harness import Cluster, eventually
from known_bugs import known_bug
from nodes import paused
from usage import Script, now, place, rows


@known_bug("a slow change of class ends the gap of a sensor with no writer", fails_at="== names")
def test_a_gap_outlasts_a_change_of_class_out_of_a_slow_group(cluster: Cluster) -> None:
    names = ["door", "relay"]
    cluster("dataset", "set", "live", "--class", "slow", "--lateness", "500ms")
    for name in names:
        place(cluster, name, 1)

    def leave_silent(name: str) -> bool:
        (script := Script(cluster)).save(name)
        script.process.kill()
        return bool(rows(cluster, "gaps", now(0.5), now(0.6), "--sensors", name))

    for name in names:
        eventually(lambda: leave_silent(name))
        command = cluster.spawn("sensors", name, "--move-to-class", "slow")
        while command.poll() is None:
            with paused(cluster, 3, 4, 5):
                time.sleep(0.7)
            time.sleep(0.03)
    gaps = rows(cluster, "gaps", now(2), now(2.1))
    assert sorted({gap["sensor"] for gap in gaps}) == names
