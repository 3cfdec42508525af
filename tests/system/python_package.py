"""The Python package, as the build assembled it beside the program."""

import importlib
import sys
from typing import TYPE_CHECKING

from harness import PROGRAM

FOLDER = PROGRAM.parent / "python"

if TYPE_CHECKING:
    import freezeframe
else:
    sys.path.insert(0, str(FOLDER))
    freezeframe = importlib.import_module("freezeframe")

__all__ = ["FOLDER", "freezeframe"]
