"""The mark of a test that shows a bug which is still open."""

import pytest


def known_bug(symptom: str) -> pytest.MarkDecorator:
    """The test asserts the right behaviour. It may pass meanwhile, since some bugs are races."""
    return pytest.mark.xfail(reason=symptom, strict=False)
