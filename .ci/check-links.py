#!/usr/bin/env python3
"""Fails if anything under a folder points to a page or heading that is not there: check-links.py ROOT

It checks the links in Markdown files, and each page of docs that another file names by its path from the root,
as alerts, messages and comments do.
"""

import os
import re
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path

NOT_SOURCES = {".git", ".mypy_cache", ".ruff_cache", "__pycache__", "lib", "node_modules", "out", "target"}
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ +(.+?) *$", re.MULTILINE)
LINK = re.compile(r"\]\(([^)]+)\)")
NAMED_PAGE = re.compile(r"\bdocs/[\w/.-]+\.md(?:#[\w-]+)?")


def prose(page: Path) -> str:
    return CODE_BLOCK.sub("", page.read_text(encoding="utf-8"))


@cache
def anchors(page: Path) -> set[str]:
    """The anchors that GitHub gives the headings. It numbers those that repeat."""
    titles = (LINK.sub("", title).lower() for title in HEADING.findall(prose(page)))
    slugs = Counter(re.sub(r"[^\w -]", "", title).replace(" ", "-") for title in titles)
    return {f"{slug}-{n}" if n else slug for slug, count in slugs.items() for n in range(count)}


def dead_links(root: Path, file: Path) -> Iterator[str]:
    if file.suffix == ".md":
        base, links = file.parent, LINK.findall(CODE_SPAN.sub("", prose(file)))
    else:
        base, links = root, NAMED_PAGE.findall(file.read_text(encoding="latin-1"))
    for link in links:
        path, _, anchor = link.partition("#")
        target = base / path if path else file
        found = target.is_file() and anchor in anchors(target) if anchor else target.exists()
        if not found and "://" not in link:
            yield f"{file.relative_to(root)}: dead link to {link}"


def files(root: Path) -> Iterator[Path]:
    for folder, subfolders, names in os.walk(root):
        subfolders[:] = sorted(set(subfolders) - NOT_SOURCES)
        yield from filter(Path.is_file, (Path(folder, name) for name in sorted(names)))


def main(root: Path) -> int:
    dead = [line for file in files(root) for line in dead_links(root, file)]
    sys.stdout.writelines(line + "\n" for line in dead)
    return 1 if dead else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]).resolve(strict=True)))
