"""The default gap on a partition of release 0.2.0, whose summary has no offset_bins."""

import numpy as np
import pytest
from msgspec import structs

from dualgap.data.summary import summarize_rows
from tests.protocol import test_default_gap
from tests.protocol.test_default_gap import compute_constant_loss, plan_gap


def summarize_like_second_release(rows):
    return structs.replace(summarize_rows(rows), residuals=None, offset_bins=())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the mean offset is used")
@pytest.mark.parametrize("loss", ["logistic", "hinge"])
def test_default_gap_includes_offsets_without_offset_bins(monkeypatch, loss):
    monkeypatch.setattr(test_default_gap, "summarize_rows", summarize_like_second_release)
    generator = np.random.default_rng(0)
    offsets = generator.choice([-7.0, 5.0], 20_000)
    labels = 1.0 * (offsets + generator.logistic(size=20_000) > 0)
    expected_gap = 1e-3 * compute_constant_loss(loss, labels, offsets, None, fit_intercept=True)
    assert plan_gap(labels, offsets, loss=loss) <= (1 + 1e-9) * expected_gap
