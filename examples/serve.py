"""Scores raw log files with the newest released model, without restarting for a new version.

Usage: DUALGAP_CLUSTER=URL python serve.py, then one file name per line on standard input.
"""

import json
import os
import sys

import numpy as np

from dualgap import ModelReader, predict_files

if __name__ == "__main__":
    tls_directory = os.environ.get("DUALGAP_TLS_DIRECTORY") or None
    with ModelReader(
        os.environ["DUALGAP_CLUSTER"], "hourly", tls_directory=tls_directory
    ) as reader:
        for line in sys.stdin:
            model = reader.model  # One version scores the whole request.
            probabilities = np.concatenate([np.empty(0), *predict_files([line.strip()], model)])
            mean = probabilities.mean() if len(probabilities) else None
            reply = {"version": model.metadata.version, "mean_probability": mean}
            print(json.dumps(reply), flush=True)
