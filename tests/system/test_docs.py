"""Every example in the documentation and in `--help` compiles, runs, or names real things."""

import functools
import os
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote

import doc_examples
import pytest
from harness import PATIENCE_S, PROGRAM, ROOT, Program
from python_package import FOLDER

PAGES = [ROOT / "README.md", *sorted((ROOT / "docs").glob("*.md"))]

# The page gets ports of its own, and all that it starts ends with it.
ISOLATED = ["unshare", *([] if os.geteuid() == 0 else ["--map-root-user"]), "--net", "--pid",
            "--mount-proc", "--kill-child"]


def run_page(page: Path, folder: Path) -> subprocess.CompletedProcess[str]:
    if subprocess.run([*ISOLATED, "true"]).returncode != 0:
        pytest.skip("needs namespaces")
    path = os.pathsep.join(map(str, [PROGRAM.parent, Path(sys.executable).parent, "/usr/sbin"]))
    env = {name: value for name, value in Program().env.items() if "proxy" not in name.lower()}
    env |= {"PATH": path + os.pathsep + env["PATH"], "PYTHONPATH": str(FOLDER), "MPLBACKEND": "agg"}
    # The first process is a shell, since it must reap the nodes that the page stops.
    command = ["bash", "-c", '"$@"; exit', "-", sys.executable, doc_examples.__file__, str(page)]
    return subprocess.run([*ISOLATED, *command], cwd=folder, env=env, text=True, errors="replace",
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=2 * PATIENCE_S)


@functools.cache
def help_of(*command: str) -> str:
    return str(Program().run(*command, "--help").stdout)


def unknown_names(text: str) -> Iterator[str]:
    """The commands and options that `text` gives to `freezeframe`, and that it does not have."""
    text = re.sub(r"'[^'\n]*'|\"[^\"\n]*\"|#.*|\\\n", "", text)
    start = r"(?m)(?:^|[|;&(]|\bdo\b|\bsudo\b) *(?:\w+=\S* +)*(?:\S*/)?"
    for arguments in re.findall(start + r"freezeframe +([a-z][^|;&<>)\n]*)", text):
        name, *words = arguments.split()
        known = help_of(name)
        if f"freezeframe {name}" not in known:
            yield name
            continue
        if words and re.search(rf"^  {re.escape(words[0])} ", known.partition("Subcommands:")[2],
                               re.MULTILINE):
            known += help_of(name, words[0])
        for option in (word.partition("=")[0] for word in words if word.startswith("--")):
            if not re.search(rf"{option}(?![\w-])", re.sub(r"(?s)Example:.*?(\n\n|$)", "", known)):
                yield f"{name} {option}"


def prose_of(page: Path) -> str:
    return doc_examples.BLOCK.sub("", page.read_text())


@functools.cache
def anchors_in(page: Path) -> set[str]:
    """The anchors of the page's headings, as GitHub makes them."""
    anchors: set[str] = set()
    for heading in re.findall(r"(?m)^#+ +(.*?) *$", prose_of(page)):
        slug = re.sub(r"\]\([^)]*\)|[^\w -]", "", heading).lower().replace(" ", "-")
        anchor, repeats = slug, 0
        while anchor in anchors:
            repeats += 1
            anchor = f"{slug}-{repeats}"
        anchors.add(anchor)
    return anchors


def broken_links(page: Path) -> Iterator[str]:
    """The page's relative links to a file or a heading that does not exist."""
    text = re.sub(r"`[^`\n]*`", "", prose_of(page))
    for link in re.findall(r"\]\((?![a-z]+:)([^)\s]+)[^)]*\)", text):
        path, _, anchor = unquote(link).partition("#")
        target = (page.parent / path).resolve() if path else page
        if not target.exists() or (
                anchor and target.suffix == ".md" and anchor not in anchors_in(target)):
            yield link


def test_every_relative_link_resolves() -> None:
    pages = [ROOT / "README.md", ROOT / "CHANGELOG.md",
             *(ROOT / "docs").rglob("*.md"), *(ROOT / "journal").rglob("*.md")]
    broken = [f"{page.relative_to(ROOT)}: {link}" for page in pages for link in broken_links(page)]
    assert not broken, "\n".join(sorted(broken))


def test_a_broken_link_is_found(tmp_path: Path) -> None:
    (tmp_path / "other.md").write_text("# A `node`'s disk\n## Twice\n## Twice\n```sh\n# no\n```\n")
    page = tmp_path / "page.md"
    page.write_text("# Top\n[a](#top) [b](other.md#a-nodes-disk) [c](other.md#twice-1)\n"
                    "`[d](code)` [e](https://grid.example)\n"
                    "[`f`](gone.md) [g](other.md#no) ![h](#twice)\n")
    assert list(broken_links(page)) == ["gone.md", "other.md#no", "#twice"]


@pytest.mark.parametrize("page", PAGES, ids=[page.name for page in PAGES])
def test_a_pages_examples_work(page: Path, tmp_path: Path) -> None:
    for example in doc_examples.examples_in(page):
        if example.language in ("sh", "console"):
            assert not list(unknown_names("\n".join(example.commands()))), example.place
    done = run_page(page, tmp_path)
    assert done.returncode == 0, done.stdout[-4000:]


def test_the_examples_in_help_name_real_options() -> None:
    names = re.findall(r"(?m)^  ([a-z][a-z-]+)  ", help_of())
    assert "at" in names
    for name in names:
        example = help_of(name).partition("Example:")[2]
        assert f"freezeframe {name}" in example and not list(unknown_names(example)), name


def test_a_misspelt_name_is_found() -> None:
    text = "freezeframe at now --sensor x | cat --what\nfreezeframe dataset set a --retention 1d\n"
    assert list(unknown_names(text + "freezeframe att now")) == ["at --sensor", "att"]


@pytest.mark.parametrize("broken", [
    "```console\n$ true\noutput\n$ freezeframe at now+1h --wait 0\n```",
    "```sh\ntrue  # exits 3\n```",
    "```sh\nfreezeframe gateway nothing.toml &\nwhile kill -0 $!; do sleep 0.1; done\n```",
    "```python\nimport freezeframe\nfreezeframe.connect().picture\n```",
    "```cpp\n#include <freezeframe/reader.h>\nfreezeframe::Reader::open();\n```",
])
def test_a_broken_example_is_found(broken: str, tmp_path: Path) -> None:
    page = tmp_path / "broken.md"
    page.write_text(broken)
    done = run_page(page, tmp_path)
    assert done.returncode != 0 and "broken.md:1" in done.stdout.rpartition("Traceback")[2]
