"""An export that does not fit its memory goes through a file."""

import numpy as np
from harness import Cluster
from python_package import freezeframe as ff
from usage import now


def test_rows_that_waited_on_disk_give_the_same_files(trio: Cluster) -> None:
    """Only the two sensors together are large enough."""
    with ff.connect(trio.file).writer() as writer:
        writer.declare(["a", "b"], {"v": "float64", "ballast": "V500000"})
        for value in range(150):
            writer.append_many(["a", "b"],
                               {"v": [value, -value], "ballast": np.zeros(2, "V500000")})
    export = ("export", "@1", now(), "--wait", "60s", "--out")
    nowhere = {**trio.env, "TMPDIR": str(trio.dir / "none")}
    assert "TMPDIR" in trio(*export, trio.dir / "both", env=nowhere, expect=1).stderr
    trio(*export, trio.dir / "both")
    for name in "ab":
        trio(*export, trio.dir / "each", "--sensors", name, env=nowhere)
    both, each = ({path.name: path.read_bytes() for path in (trio.dir / folder).iterdir()}
                  for folder in ("both", "each"))
    assert both == each and len(both["b.dat"]) > 1000
