"""Tests of bugs that are still open. Each has a line in README.md or docs/known-issues.md.

    @known_issue
    def test_a_fetch_outlasts_two_dead_seats(lab):
        ...                          # a failure here fails the run
        with promised():
            assert fetched == acknowledged
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, TypeVar

import pytest

Test = TypeVar("Test", bound=Callable[..., Any])


class BrokenPromise(AssertionError):
    pass


@contextmanager
def promised() -> Iterator[None]:
    """Marks the assertions that a bug breaks, apart from those of the test's set-up."""
    try:
        yield
    except AssertionError as failure:
        raise BrokenPromise(str(failure)) from failure


def known_issue(test: Test) -> Test:
    """Expects a failure inside `promised`, and no other. A bug that is a race may not show."""
    return pytest.mark.known_issue(pytest.mark.xfail(raises=BrokenPromise)(test))
