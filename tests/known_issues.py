"""Marks the tests of the bugs in docs/known-issues.md."""

import pytest


class KnownIssueError(Exception):
    """The only failure that mark_known_issue accepts, so that it hides no failed assertion."""


def mark_known_issue(name):
    return pytest.mark.xfail(
        strict=True, raises=KnownIssueError, reason=f"journal/bugs/bug-{name}.md"
    )
