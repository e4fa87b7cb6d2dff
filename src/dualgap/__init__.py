"""Distributed training of sparse linear models, certified by a duality gap."""

import importlib
from typing import TYPE_CHECKING, Any

from dualgap.runtime.fork_locks import delay_forks

if TYPE_CHECKING:
    from dualgap.client.client import Client as Client
    from dualgap.client.estimators import ElasticNet as ElasticNet
    from dualgap.client.estimators import Lasso as Lasso
    from dualgap.client.estimators import LinearSVC as LinearSVC
    from dualgap.client.estimators import LogisticRegression as LogisticRegression
    from dualgap.client.jobs import create_job_options as create_job_options
    from dualgap.client.reader import ModelReader as ModelReader
    from dualgap.cluster.local import LocalCluster as LocalCluster
    from dualgap.model.model_file import load_model as load_model
    from dualgap.schema.specification import ReadOptions as ReadOptions
    from dualgap.scoring.explanation import explain_files as explain_files
    from dualgap.scoring.file_scoring import predict_files as predict_files
    from dualgap.scoring.row_scoring import predict_row as predict_row
    from dualgap.scoring.table_scoring import predict_table as predict_table

__version__ = "0.5.0"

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
    "load_model": "model.model_file",
    "explain_files": "scoring.explanation",
    "predict_files": "scoring.file_scoring",
    "predict_row": "scoring.row_scoring",
    "predict_table": "scoring.table_scoring",
    "ReadOptions": "schema.specification",
}


def __getattr__(name: str) -> Any:
    if name not in _EXPORTING_MODULES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    with delay_forks():
        module = importlib.import_module(f"{__name__}.{_EXPORTING_MODULES[name]}")
    return globals().setdefault(name, getattr(module, name))


def __dir__() -> list[str]:
    return sorted(_EXPORTING_MODULES)
