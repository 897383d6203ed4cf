#!/usr/bin/python3
"""Fails if a Markdown link, or a path below docs/ or journal/ in a source file, has no target."""

import re
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from markdown_it.token import Token

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
SEARCHED_DIRECTORIES = ("cmake", "docs", "journal", "packaging", "scripts", "src", "tests", "tools")
DOCUMENT_PATH = re.compile(rb"\b(?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?")


@cache
def parse_document(path: Path) -> list[Token]:
    return MarkdownIt().enable("table").parse(path.read_text())


def get_anchors(path: Path) -> set[str]:
    tokens = parse_document(path)
    headings = (text.content for tag, text in zip(tokens, tokens[1:]) if tag.type == "heading_open")
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def find_references(path: Path) -> Iterator[tuple[Path, str]]:
    """Yields each target and the directory to which it is relative."""
    if path.suffix != ".md":
        for match in DOCUMENT_PATH.findall(path.read_bytes()):
            yield ROOT_DIRECTORY, match.decode()
        return
    for block in parse_document(path):
        for token in block.children or ():
            if target := token.attrGet("href") or token.attrGet("src"):
                yield path.parent, str(target)


def find_errors(path: Path) -> Iterator[str]:
    for base_directory, target in find_references(path):
        url = urlsplit(target)
        if url.scheme:
            continue
        target_path = (base_directory / unquote(url.path)).resolve() if url.path else path
        if not target_path.exists():
            yield f"{target}: no such file"
        elif url.fragment and url.fragment not in get_anchors(target_path):
            yield f"{target}: no such heading"


def main() -> int:
    paths = list(ROOT_DIRECTORY.iterdir())
    for name in SEARCHED_DIRECTORIES:
        paths += (ROOT_DIRECTORY / name).rglob("*")
    error_count = 0
    for path in sorted(filter(Path.is_file, paths)):
        for error in find_errors(path):
            print(f"{path.relative_to(ROOT_DIRECTORY)}: {error}", file=sys.stderr)
            error_count += 1
    return 1 if error_count else 0


if __name__ == "__main__":
    sys.exit(main())
