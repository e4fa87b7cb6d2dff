"""Distributed training of sparse linear models, certified by a duality gap."""

import importlib
from typing import TYPE_CHECKING, Any

from dualgap.fork_locks import delay_forks

if TYPE_CHECKING:
    from dualgap.client.client import Client as Client
    from dualgap.client.estimators import ElasticNet as ElasticNet
    from dualgap.client.estimators import Lasso as Lasso
    from dualgap.client.estimators import LinearSVC as LinearSVC
    from dualgap.client.estimators import LogisticRegression as LogisticRegression
    from dualgap.client.jobs import create_job_options as create_job_options
    from dualgap.client.reader import ModelReader as ModelReader
    from dualgap.cluster.local import LocalCluster as LocalCluster
    from dualgap.data.model_file import load_model as load_model
    from dualgap.data.row_scoring import predict_row as predict_row
    from dualgap.data.scoring import predict_files as predict_files
    from dualgap.data.specification import ReadOptions as ReadOptions
    from dualgap.data.tables import predict_table as predict_table

__version__ = "0.3.0"

# Names are imported on first use: every node imports this package, and scikit-learn is optional.
_EXPORTING_MODULES = {
    "Client": "client.client",
    "ElasticNet": "client.estimators",
    "Lasso": "client.estimators",
    "LinearSVC": "client.estimators",
    "LogisticRegression": "client.estimators",
    "create_job_options": "client.jobs",
    "ModelReader": "client.reader",
    "LocalCluster": "cluster.local",
    "load_model": "data.model_file",
    "predict_files": "data.scoring",
    "predict_row": "data.row_scoring",
    "predict_table": "data.tables",
    "ReadOptions": "data.specification",
}


def __getattr__(name: str) -> Any:
    if name not in _EXPORTING_MODULES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    with delay_forks():
        module = importlib.import_module(f"{__name__}.{_EXPORTING_MODULES[name]}")
    return globals().setdefault(name, getattr(module, name))


def __dir__() -> list[str]:
    return sorted(_EXPORTING_MODULES)
