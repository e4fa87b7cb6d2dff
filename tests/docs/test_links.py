"""The files, headings and tests that the manual names exist."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
PAGES = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/*.md")])


def read_prose(page):
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", read_prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_links_resolve(page):
    broken_links = []
    prose = re.sub(r"`.*?`", "", read_prose(page))
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", prose):
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(f"{path}#{anchor}")
    assert not broken_links


def test_known_issues_name_existing_tests():
    links = re.findall(r"\[`(test_\w+)`\]\((.*?)\)", (ROOT / "docs/known-issues.md").read_text())
    assert links
    for name, path in links:
        assert f"def {name}(" in (ROOT / "docs" / path).read_text()


def test_known_issues_link_exactly_the_modules_with_expected_failures():
    page = (ROOT / "docs/known-issues.md").read_text()
    expected_paths = {
        str(path.relative_to(ROOT))
        for path in ROOT.glob("tests/**/test_*.py")
        if re.search(r"mark\.xfail|mark_known_issue\(", path.read_text())
    }
    assert set(re.findall(r"\(\.\./(tests/.*?)\)", page)) == expected_paths


def test_promises_name_existing_files():
    paths = re.findall(r"`([\w/]+\.py)`", (ROOT / "docs/promises.md").read_text())
    assert paths
    directories = ROOT, ROOT / "tests/faults"
    assert not [path for path in paths if not any((base / path).exists() for base in directories)]
