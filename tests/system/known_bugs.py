"""The mark of a test that shows a bug which is still open."""

import traceback
from typing import Any

import pytest


def known_bug(symptom: str, fails_at: str) -> pytest.MarkDecorator:
    """The test asserts the right behaviour. It may pass meanwhile, since some bugs are races.

    It may fail only by an assertion, in or beneath a line that has the text `fails_at`.
    """
    mark = pytest.mark.xfail(reason=symptom, strict=False, raises=AssertionError)
    return mark.with_args(fails_at=fails_at)


def refuse_other_failures(item: pytest.Item, call: pytest.CallInfo[Any],
                          report: pytest.TestReport) -> None:
    """Or a test whose set-up had broken would go on passing for one that shows its bug."""
    mark = item.get_closest_marker("xfail")
    if not mark or not call.excinfo or not hasattr(report, "wasxfail"):
        return
    lines = [frame.line or "" for frame in traceback.extract_tb(call.excinfo.tb)]
    if not any(mark.kwargs["fails_at"] in line for line in lines):
        report.outcome = "failed"
        del report.wasxfail
        report.sections.append(("known bug", f"It was to fail at: {mark.kwargs['fails_at']}"))
