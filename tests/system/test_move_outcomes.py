"""A command that moves sensors sees the move through or says that it could not."""

from harness import Cluster
from known_bugs import known_bug
from usage import Script, picture


@known_bug("the command succeeds before a running writer has made the move", fails_at="[stamp]")
def test_a_change_of_class_has_been_carried_out_when_its_command_succeeds(trio: Cluster) -> None:
    trio("dataset", "set", "live", "--class", "slow", "--lateness", "50ms")
    script = Script(trio)
    for name in "slow", "default", "slow":
        script.save("wind")
        moving = trio.spawn("sensors", "wind", "--move-to-class", name)
        while moving.poll() is None:
            script.save("wind")
        assert moving.returncode == 0, moving.communicate()
        stamp = script.save("wind")
        assert [row["stamp"] for row in picture(trio, stamp, "--class", name)] == [stamp]
