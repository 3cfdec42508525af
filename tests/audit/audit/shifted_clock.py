"""One wall clock for many processes, which can be corrected without setting the machine's."""

import mmap
import os
from pathlib import Path


def shifted_clock_env(program: Path, file: Path) -> dict[str, str]:
    """Processes with this in their environment share the clock that the new `file` shifts."""
    library = program.resolve().parent / "tests" / "libshifted-clock.so"
    assert library.exists(), f"{library} has not been built"
    file.write_bytes(bytes(8))
    return {"LD_PRELOAD": str(library), "SHIFTED_CLOCK": str(file)}


def own_clock_file() -> Path | None:
    return Path(name) if (name := os.environ.get("SHIFTED_CLOCK")) else None


def shift_clock(file: Path, by_ns: int) -> None:
    with open(file, "r+b") as opened, mmap.mmap(opened.fileno(), 8) as memory:
        with memoryview(memory).cast("q") as shift:
            shift[0] += by_ns
