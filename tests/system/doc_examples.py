"""Finds the examples in a page of the documentation and, as a program, runs them in order.

docs/testing.md says how an example is marked.
"""

import os
import re
import shlex
import subprocess
import sys
import time
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from harness import PROGRAM, ROOT

BLOCK = re.compile(
    r"^(?P<indent> *)```(?P<info>[^\n]*)\n(?P<text>.*?)^(?P=indent)```|"
    r"<!-- before:(?P<before>.*?)-->", re.MULTILINE | re.DOTALL)

# Debian has none of these. CI runs the page again with a Python that has them.
OPTIONAL_MODULES = {"pyarrow", "polars", "duckdb"}

# A person waits for what they started in the background. Here the commands after it are retried.
START_UP_S = 30


@dataclass
class Example:
    place: str
    language: str
    text: str
    file: str | None = None
    elsewhere: bool = False

    def commands(self) -> Iterator[str]:
        """Of a shell's script or transcript, each whole however many lines it has."""
        command = ""
        for line in self.text.splitlines(keepends=True):
            if self.language == "console" and not command and not line.startswith("$ "):
                continue
            command += line.removeprefix("$ ")
            parsed = subprocess.run(["bash", "-n"], input=command, text=True, capture_output=True)
            if not parsed.stderr and not command.endswith("\\\n"):
                yield command.strip()
                command = ""
        assert not command, f"{self.place}: this command has no end: {command}"


def examples_in(page: Path) -> Iterator[Example]:
    text = page.read_text()
    for found in BLOCK.finditer(text):
        place = f"{page.name}:{len(text[:found.start()].splitlines()) + 1}"
        if found["before"]:
            yield Example(place, "sh", found["before"].strip() + "\n")
            continue
        language, *marks = found["info"].split() or ["text"]
        body = re.sub(f"(?m)^{found['indent']}", "", found["text"])
        example = Example(place, language, body)
        for mark in marks:
            assert mark == "elsewhere" or mark.startswith("file="), f"{place}: what is {mark}?"
            example.elsewhere |= mark == "elsewhere"
            example.file = mark.partition("=")[2] or example.file
        yield example


class Shell:
    """One bash for the whole page, so that variables and jobs last."""

    def __init__(self) -> None:
        reading, self._writing = os.pipe()
        self._answers = os.fdopen(reading)
        self._bash = subprocess.Popen(
            ["bash"], stdin=subprocess.PIPE, text=True, pass_fds=[self._writing])
        self._jobs: dict[str, str] = {}

    def ask(self, command: str, question: str = "echo $?") -> str:
        assert self._bash.stdin
        print(f"eval {shlex.quote(command)} </dev/null; {question} >&{self._writing}",
              file=self._bash.stdin, flush=True)
        return self._answers.readline().strip()

    def run(self, command: str, place: str) -> None:
        print(f"{place}: $ {command}", flush=True)
        if re.search(r"&\s*(#.*)?$", command):
            self._jobs[self.ask(command, "echo $!")] = f"{place}: {command}"
            return
        marked = re.search(r"#.*\bexits (\d+)", command)
        wanted = marked[1] if marked else "0"
        deadline = time.monotonic() + (START_UP_S if self._jobs else 0)
        while (code := self.ask(command)) != wanted:
            assert time.monotonic() < deadline, f"{place}: exit {code}, not {wanted}: {command}"
            time.sleep(0.25)

    def check_jobs(self) -> None:
        for job, command in self._jobs.items():
            code = self.ask(f"kill -0 {job} 2>/dev/null || wait {job}")
            assert not 0 < int(code) < 127, f"exit {code} in the background: {command}"

    def share_environment(self) -> None:
        """Gives this process the shell's folder and cluster."""
        os.chdir(self.ask(":", "pwd"))
        os.environ["FREEZEFRAME_CLUSTER"] = self.ask(":", "echo $FREEZEFRAME_CLUSTER")


def compile_cpp(example: Example) -> None:
    """A block with no `main` is the body of one."""
    source = example.text
    if not re.search(r"\bmain\(", source):
        includes = re.findall(r"(?m)^#include.*\n", source)
        source = "".join(includes) + "int main() {\n" + re.sub(r"(?m)^#include.*", "", source) + "}"
    compiled = subprocess.run(["g++", "-std=c++20", "-fsyntax-only", "-Werror=unused-result",
                               f"-I{ROOT / 'include'}", "-xc++", "-"], input=source, text=True)
    assert compiled.returncode == 0, f"{example.place} does not compile"


def run_python(example: Example, variables: dict[str, object]) -> None:
    try:
        exec(compile(example.text, example.place, "exec"), variables)
    except ModuleNotFoundError as missing:
        if missing.name not in OPTIONAL_MODULES:
            raise


def run_page(page: Path) -> None:
    folder = Path.cwd()
    for name, target in {"build": PROGRAM.parent, "examples": ROOT / "examples",
                         "scenarios": ROOT / "scenarios"}.items():
        (folder / name).symlink_to(target)
    shell = Shell()
    variables: dict[str, object] = {}
    examples = list(examples_in(page))
    if any(each.language in ("sh", "console", "python") for each in examples if not each.elsewhere):
        # Its address leaves the usual ports to the page.
        shell.run("ip link set lo up && freezeframe local up --dir .ready --host 127.0.0.2 && "
                  "export FREEZEFRAME_CLUSTER=$PWD/.ready/cluster.toml && "
                  "freezeframe simulate --seconds 3", "set-up")
    for example in examples:
        example.text = example.text.replace("/tmp/", f"{folder}/tmp-")
        if example.language == "toml":
            tomllib.loads(example.text)
        elif example.language == "python":
            compile(example.text, example.place, "exec")
        elif example.language == "cpp":
            compile_cpp(example)

        if example.file:
            shell.share_environment()
            Path(example.file).write_text(example.text)
        elif example.language == "python" and not example.elsewhere:
            shell.share_environment()
            run_python(example, variables)
        elif example.language in ("sh", "console") and not example.elsewhere:
            for command in example.commands():
                shell.run(command, example.place)
    shell.check_jobs()


if __name__ == "__main__":
    run_page(Path(sys.argv[1]))
