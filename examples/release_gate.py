"""Exits with status 1 unless a model may be released.

Usage: dualgap evaluate ... --calibration-bins 10 --json | python release_gate.py MIN_AUC
"""

import json
import math
import sys


def is_calibrated(parts: list[dict[str, float]], tolerance: float, deviation_count: float) -> bool:
    """Allow a relative error of tolerance, plus the sampling error of the number of clicks."""
    predicted = sum(part["predicted_positives"] for part in parts)
    observed = sum(part["observed_positives"] for part in parts)
    return abs(predicted - observed) <= tolerance * observed + deviation_count * math.sqrt(
        predicted
    )


if __name__ == "__main__":
    metrics = json.load(sys.stdin)
    bins = metrics["calibration_bins"]
    if metrics["auc"] is None:
        sys.exit("validation failed: the holdout has only one class, so it has no AUC")
    if metrics["auc"] < float(sys.argv[1]):
        sys.exit(f"validation failed: auc={metrics['auc']}")
    if not is_calibrated(bins, tolerance=0.02, deviation_count=3):
        sys.exit(f"validation failed: calibration_ratio={metrics['calibration_ratio']}")
    for part in bins + metrics.get("groups", []):
        if not is_calibrated([part], tolerance=0.05, deviation_count=4):
            sys.exit(f"validation failed: miscalibrated bin or group {part}")
