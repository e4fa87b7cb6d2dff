"""Keeps a serving process supplied with a model's newest version."""

import logging
import threading
from collections.abc import Sequence
from typing import Any, Literal, Self

import numpy as np
import scipy.sparse
from numpy.typing import NDArray

from dualgap.client.client import AnyPath, Client
from dualgap.client.connection import DEFAULT_RETRY_TIMEOUT
from dualgap.data.model_file import Model
from dualgap.errors import DualgapError, InvalidInputError

logger = logging.getLogger(__name__)


class ModelReader:
    """Loads a model's newest version, and then polls for newer ones in a background thread.

    The constructor raises if there is no such version. Afterwards the reader always has a model:
    a refused read, a corrupt download or an older version leaves it in place. Each download is
    verified against its hash, and replaces the model with one assignment, so every method may be
    called from any thread. With poll_seconds=None, only refresh_model checks for a new version.
    """

    def __init__(
        self,
        cluster: str | Sequence[str],
        model: str,
        *,
        follow: Literal["certified", "latest"] = "certified",
        poll_seconds: float | None = 1.0,
        tls_directory: AnyPath | None = None,
        retry_timeout: float = DEFAULT_RETRY_TIMEOUT,
    ) -> None:
        if follow not in ("certified", "latest"):
            raise InvalidInputError(f"follow={follow!r} is not 'certified' or 'latest'")
        if poll_seconds is not None and not 0 < poll_seconds < threading.TIMEOUT_MAX:
            raise InvalidInputError(
                f"poll_seconds={poll_seconds} must be positive and finite, or None"
            )
        self._name = model
        self._selector = follow
        self._refresh_lock = threading.Lock()
        self._stop_event = threading.Event()
        self._thread = threading.Thread(
            target=self._poll_versions, args=(poll_seconds,), name="dualgap-reader", daemon=True
        )
        self.last_error: DualgapError | None = None
        self._client = Client(cluster, tls_directory=tls_directory, retry_timeout=retry_timeout)
        try:
            self._model = self._client.download_model(model, follow)
        except BaseException:
            self._client.close()
            raise
        self._thread.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @property
    def model(self) -> Model:
        """The current model. Keep the reference to use one version for several calls."""
        return self._model

    @property
    def version(self) -> int:
        return self._model.metadata.version

    def predict(self, matrix: Any) -> NDArray[np.float64]:
        """Score a SciPy or NumPy matrix: probabilities for the logistic loss, otherwise margins.

        Column j has the weight weights[j], and 0 if the model has no such feature.
        """
        model = self._model
        hashing = model.metadata.specification.hashing
        # Raw columns that happen to be numbers would otherwise meet unrelated weights.
        if hashing is not None and np.shape(matrix)[1:] != (hashing.modulus,):
            raise InvalidInputError(
                f"matrix has shape {np.shape(matrix)}, but the model has {hashing.modulus} hashed "
                "features; use predict_table for raw columns"
            )
        matrix = matrix.tocsr() if scipy.sparse.issparse(matrix) else np.asarray(matrix, np.float64)
        if matrix.ndim != 2:
            raise InvalidInputError(f"matrix has shape {matrix.shape}; expected 2 dimensions")
        if matrix.shape[1] > len(model.weights):
            matrix = matrix[:, : len(model.weights)]
        margins = np.asarray(matrix @ model.weights[: matrix.shape[1]] + model.intercept)
        if not np.isfinite(margins).all():
            row_index = np.argmin(np.isfinite(margins))
            raise InvalidInputError(f"row index {row_index} has a value that is not finite")
        return model.convert_margins(margins)

    def predict_table(self, table: Any) -> NDArray[np.float64]:
        """Score a dict of raw columns, a DataFrame or an Arrow table with the model's hashing."""
        from dualgap.data.tables import predict_table  # Matrices need neither Numba nor pyarrow.

        return predict_table(table, self._model)

    def refresh_model(self) -> bool:
        """Return whether a newer version was loaded. A failure is kept in last_error."""
        with self._refresh_lock:
            previous = self._model
            try:
                if self._client.get_version(self._name, self._selector).version > self.version:
                    model = self._client.download_model(self._name, self._selector)
                    self._model = max(previous, model, key=lambda item: item.metadata.version)
                self.last_error = None
            except DualgapError as error:
                if self.last_error is None and not self._stop_event.is_set():
                    logger.warning("refresh_failed model=%s error=%r", self._name, str(error))
                self.last_error = error
            return self._model is not previous

    def close(self) -> None:
        """Stop polling. The current model remains usable."""
        self._stop_event.set()
        self._client.close()
        self._thread.join()

    def _poll_versions(self, poll_seconds: float | None) -> None:
        while not self._stop_event.wait(poll_seconds):
            self.refresh_model()
