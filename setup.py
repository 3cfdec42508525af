"""Has CMake build the extension and the command. $FREEZEFRAME_BUILD may name a finished build."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

ROOT = Path(__file__).resolve().parent
VERSION = re.findall(r"freezeframe VERSION (\S+)", (ROOT / "CMakeLists.txt").read_text())[0]


def compile_in(build: Path) -> None:
    options = ["-DFREEZEFRAME_TESTS=OFF", f"-DPython_EXECUTABLE={sys.executable}"]
    if shutil.which("ccache"):
        options.append("-DCMAKE_CXX_COMPILER_LAUNCHER=ccache")
    # pip unpacks the sources in a new folder each time. With relative paths, and a build folder as
    # deep as that of `make`, ccache knows them all the same.
    env = {"CCACHE_BASEDIR": str(ROOT), **os.environ}
    try:
        subprocess.run(["cmake", "-S", ROOT, "-B", build, "-G", "Ninja", *options], check=True)
        subprocess.run(["cmake", "--build", build, "--target", "_native", "freezeframe", "sql",
                        "-j", str(len(os.sched_getaffinity(0)))], env=env, check=True)
    except (OSError, subprocess.CalledProcessError) as error:
        lines = map(str.split, (ROOT / "scripts/packages.txt").read_text().splitlines())
        needed = " ".join(name for words in lines if words[:1] == ["build"] for name in words[1:])
        sys.exit(f"{error}\nOn Debian 12, the build needs: apt-get install {needed}")


def copy_stripped(source: Path, target: Path) -> None:
    target.parent.mkdir(parents=True, exist_ok=True)
    subprocess.run(["strip", "-o", target, source], check=True)


class BuildWithCMake(build_ext):  # type: ignore[misc]
    def build_extension(self, extension: Extension) -> None:
        built = os.environ.get("FREEZEFRAME_BUILD")
        build = Path(built or ROOT / f"build-{sys.implementation.cache_tag}").resolve()
        if not built:
            compile_in(build)
        target = Path(self.get_ext_fullpath(extension.name))
        copy_stripped(build / "python/freezeframe" / target.name, target)
        if (sql := build / "python/freezeframe/freezeframe.duckdb_extension").exists():
            self.copy_file(str(sql), str(target.with_name(sql.name)))
        copy_stripped(build / "freezeframe", program := Path(self.build_temp, "freezeframe"))
        self.distribution.data_files.append(("bin", [str(program)]))


setup(
    version=VERSION,
    ext_modules=[Extension("freezeframe._native", sources=[])],
    data_files=[("share/doc/freezeframe", ["README.md", "CHANGELOG.md"])],
    cmdclass={"build_ext": BuildWithCMake},
    options={"build": {"build_base": "build/setuptools"}},
)
