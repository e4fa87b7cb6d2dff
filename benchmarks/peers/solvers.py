"""The peers. Each function loads the task's files and returns a Trainer.

Libraries are imported on use, so that a peer's start-up time includes only its own.
"""

import functools
import os
import re
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.peers.objective import Objective
from benchmarks.peers.task import CORE_COUNT, L2_SUM, Task, Trainer, add_intercept

VOWPAL_WABBIT_CONSTANT_HASH = 11650396


def prepare_snapml(task: Task) -> Trainer:
    """Dual coordinate ascent. The effort is the number of epochs.

    Snap ML cannot leave w[0] unpenalized, but the optimum of its objective meets both targets.
    """
    import snapml

    ((matrix, labels),) = task.load_parts(1, np.float32)

    def train_model(effort: int) -> np.ndarray:
        model = snapml.LogisticRegression(
            max_iter=effort, regularizer=L2_SUM, tol=0.0, n_jobs=CORE_COUNT
        )
        return model.fit(matrix, labels).coef_.ravel()

    return train_model


def prepare_liblinear(task: Task) -> Trainer:
    """The parallel Newton method. It has no iteration limit, so the effort sets its tolerance."""
    from liblinear import liblinearutil

    ((matrix, labels),) = task.load_parts(1, np.float32)
    problem = liblinearutil.problem(labels, matrix, bias=1)

    def train_model(effort: int) -> np.ndarray:
        options = f"-q -s 0 -B 1 -R -m {CORE_COUNT} -c {1 / L2_SUM} -e {2 ** (-effort / 2)}"
        model = liblinearutil.train(problem, options)
        return add_intercept(*model.get_decfun(model.get_labels().index(1)))

    return train_model


def prepare_lbfgs(task: Task) -> Trainer:
    """L-BFGS with SciPy's sparse products on all cores. The effort limits the iterations."""
    from benchmarks.peers.lbfgs import run_lbfgs

    return functools.partial(run_lbfgs, Objective(task.load_parts(CORE_COUNT, np.float64)))


def prepare_fused_lbfgs(task: Task) -> Trainer:
    from benchmarks.peers.fused_loss import compute_fused_loss
    from benchmarks.peers.lbfgs import run_lbfgs

    parts = task.load_parts(CORE_COUNT, np.float32)
    matrix, labels = parts[0]
    compute_fused_loss((matrix[:1], labels[:1]), np.zeros(task.feature_count))  # Loads the kernel.
    return functools.partial(run_lbfgs, Objective(parts, compute_fused_loss))


def prepare_spark(task: Task) -> Trainer:
    """MLlib's L-BFGS in local mode. The effort is the number of iterations."""
    os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
    from pyspark.ml.classification import LogisticRegression
    from pyspark.sql import SparkSession

    settings = {
        "spark.master": f"local[{CORE_COUNT}]",
        "spark.driver.host": "127.0.0.1",
        "spark.driver.memory": "20g",
        "spark.local.dir": str(task.scratch_directory),
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
    }
    session = SparkSession.builder.config(map=settings).getOrCreate()
    reader = session.read.format("libsvm").option("numFeatures", task.feature_count)
    frame = reader.load(str(task.data_directory)).coalesce(CORE_COUNT).cache()
    l2 = L2_SUM / frame.count()

    def train_model(effort: int) -> np.ndarray:
        estimator = LogisticRegression(maxIter=effort, regParam=l2, tol=0, standardization=False)
        model = estimator.fit(frame)
        return add_intercept(model.coefficients.toArray(), model.intercept)

    return train_model


def prepare_vowpal_wabbit(task: Task) -> Trainer:
    """One online pass over a cache file, then L-BFGS. The effort is the number of its passes."""
    from vowpalwabbit import Workspace

    text_path, cache_path, online_path, model_path = (
        task.scratch_directory / name for name in ("rows.vw", "rows.cache", "online", "model.txt")
    )
    with ProcessPoolExecutor(CORE_COUNT) as executor, text_path.open("wb") as stream:
        stream.writelines(executor.map(_convert_to_vowpal_wabbit, task.list_files()))
    bit_count = task.feature_count.bit_length()
    while (constant_index := VOWPAL_WABBIT_CONSTANT_HASH % 2**bit_count) <= task.feature_count:
        bit_count += 1
    common_options = ["--quiet", "--holdout_off", "--loss_function", "logistic"]
    common_options += ["-b", bit_count, "--cache_file", cache_path]

    def run_workspace(*options: object) -> None:
        Workspace(arg_list=list(map(str, [*common_options, *options]))).finish()

    run_workspace("--data", text_path, "--noop")

    def train_model(effort: int) -> np.ndarray:
        run_workspace("--predict_only_model", "--final_regressor", online_path)
        options = ["--bfgs", "--l2", L2_SUM, "--termination", 0, "--passes", max(2, effort)]
        options += ["--initial_regressor", online_path, "--no_bias_regularization"]
        run_workspace(*options, "--predict_only_model", "--readable_model", model_path)
        weights = np.zeros(2**bit_count)
        for index, value in re.findall(r"^(\d+):(\S+)", model_path.read_text(), re.MULTILINE):
            weights[int(index)] = float(value)
        return add_intercept(weights[1 : task.feature_count + 1], weights[constant_index])

    return train_model


def _convert_to_vowpal_wabbit(path: Path) -> bytes:
    return (b"\n" + path.read_bytes()).replace(b"\n0 ", b"\n-1 | ").replace(b"\n1 ", b"\n1 | ")[1:]


PEERS = {
    "snapml": prepare_snapml,
    "liblinear": prepare_liblinear,
    "lbfgs": prepare_lbfgs,
    "lbfgs-fused": prepare_fused_lbfgs,
    "spark": prepare_spark,
    "vowpal-wabbit": prepare_vowpal_wabbit,
}
TEXT_ONLY_PEERS = ("spark", "vowpal-wabbit")
