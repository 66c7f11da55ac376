#!/usr/bin/env python3
"""Checks that the known issues, the missed targets and the expected failures name each other."""

import ast
import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PAGE = "docs/known-issues.md"
EXPECTED = "known_issue_"


def functions() -> set[str]:
    paths = [*ROOT.glob("crates/**/*.rs"), *ROOT.glob("tests/**/*.py")]
    return {name for it in paths for name in re.findall(r"\b(?:fn|def) (\w+)\(", it.read_text())}


def cases() -> Iterator[tuple[str, str]]:
    """The name of each case on real processes, with its markers as text."""
    for path in ROOT.glob("tests/regressions/**/test_*.py"):
        for node in ast.parse(path.read_text()).body:
            if isinstance(node, ast.FunctionDef):
                yield node.name, " ".join(map(ast.unparse, node.decorator_list))


def is_meant(mention: str, test: str) -> bool:
    """A mention that ends with an ellipsis stands for every test whose name begins so."""
    name = test.removeprefix(EXPECTED)
    return name.startswith(mention[:-1]) if mention.endswith("…") else mention in (name, test)


def problems(page: str) -> Iterator[str]:
    mentions = re.findall(r"`(\w+…|[a-z0-9]+(?:_[a-z0-9]+){3,})`", page)
    bugs = set(re.findall(r"\b[A-Z]\d+\b", page))
    markers = dict(cases())
    tests = functions()

    for mention in mentions:
        if not any(is_meant(mention, test) for test in tests):
            yield f"names `{mention}`, but there is no such test"
    for name in re.findall(r"`([\w/.-]+\.toml)`", page):
        folders = ("scenarios/known-issues", "scenarios", ".")
        if not any((ROOT / folder / name).exists() for folder in folders):
            yield f"names `{name}`, but there is no such scenario"

    for test in sorted(tests):
        marked = markers.get(test, "")
        if test.startswith(EXPECTED) or "mark.open" in marked:
            is_named = any(is_meant(mention, test) for mention in mentions)
            if not is_named and not bugs & set(re.findall(r"\b[A-Z]\d+\b", marked)):
                yield f"lacks the test {test}, which is expected to fail"
    for path in sorted(ROOT.glob("scenarios/**/*.toml")):
        if "# Expected to break:" in path.read_text() and path.name not in page:
            yield f"lacks the scenario {path.name}, which is expected to fail"
    for bug in re.findall(r"^(\w+) +open ", (ROOT / "tests/bugs/list").read_text(), re.MULTILINE):
        if bug not in bugs:
            yield f"lacks the open bug {bug}"


if __name__ == "__main__":
    _, targets = (ROOT / "docs/performance.md").read_text().split("## Missed targets")
    found = [f"{PAGE} {problem}" for problem in problems((ROOT / PAGE).read_text() + targets)]
    sys.exit("\n".join(found) or None)
