"""Keeps a serving process supplied with a model's newest version."""

import contextlib
import functools
import logging
import os
import threading
import weakref
from collections.abc import Callable, Mapping, Sequence
from os import PathLike
from pathlib import Path
from typing import Any, Literal, Self

import numpy as np
import scipy.sparse
from numpy.typing import NDArray

from dualgap.checkpoints.weight_loader import BaseWeights
from dualgap.client.models.downloads import download_model
from dualgap.client.models.prefetch import WeightPrefetch
from dualgap.client.session.connection import DEFAULT_RETRY_TIMEOUT, Connection
from dualgap.client.session.loop_thread import LoopThread
from dualgap.errors import ConflictError, DualgapError, InvalidInputError
from dualgap.model.linear_model import Model
from dualgap.protocol.records import Version
from dualgap.protocol.version_polls import PollVersion
from dualgap.runtime.caching import cache_property
from dualgap.runtime.fork_locks import delay_forks

logger = logging.getLogger(__name__)
_IDENTITY_FIELDS = ("version", "manifest", "committed_at")
_OPEN_READERS: "weakref.WeakSet[ModelReader]" = weakref.WeakSet()
# A child never frees these, because their finalizers would change descriptors that its parent uses.
_INHERITED_CONNECTIONS: list[tuple[Connection, LoopThread, WeightPrefetch]] = []
# By process id, because an inherited lock may be held for ever.
_RESUME_LOCKS: dict[int, threading.Lock] = {}


class ModelReader:
    """Loads a model's newest version, and then polls for newer ones in a background thread.

    The constructor raises if there is no such version. Afterwards the reader always has a model:
    a refused read, a corrupt download or an older version leaves it in place. Each download is
    verified against its hash, and replaces the model with one assignment, so every method may be
    called from any thread. With poll_seconds=None, only refresh_model checks for a new version.
    A forked child polls through a connection of its own. After a fork from C, which runs no fork
    handler, polling resumes at the first use, and last_error is set until a poll succeeds.
    """

    def __init__(
        self,
        cluster: str | Sequence[str],
        model: str,
        *,
        follow: Literal["certified", "latest"] = "certified",
        poll_seconds: float | None = 1.0,
        tls_directory: str | PathLike[str] | None = None,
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
        self._poll_seconds = poll_seconds
        self._last_error: DualgapError | None = None
        tls_path = None if tls_directory is None else Path(tls_directory).absolute()
        self._create_connection = functools.partial(Connection, cluster, tls_path, retry_timeout)
        self._connection = self._create_connection()
        self._loop = LoopThread(self._connection.network.close)
        self._prefetch = WeightPrefetch(self._connection)
        self._is_inherited = False
        self._process_id = os.getpid()
        try:
            download = self._download_model()
            self._version, self._model = self._loop.run_coroutine(download)
            self._start_polling()
        except BaseException:
            self._loop.close()
            raise
        _OPEN_READERS.add(self)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    @property
    def model(self) -> Model:
        """The current model. Keep the reference to use one version for several calls."""
        self._detect_native_fork()
        return self._model

    @property
    def last_error(self) -> DualgapError | None:
        """Why the model may be out of date, or None if the last check succeeded."""
        self._detect_native_fork()
        return self._last_error

    @property
    def version(self) -> int:
        return self.model.metadata.version

    def predict(self, matrix: Any, offsets: Any = None) -> NDArray[np.float64]:
        """Score a SciPy or NumPy matrix: probabilities for the logistic loss, otherwise margins.

        Column j has the weight weights[j], and 0 if the model has no such feature. offsets has a
        term of each row's margin.
        """
        model = self.model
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
        if matrix.shape[1] > model.feature_count:
            matrix = matrix[:, : model.feature_count]
        if (dense_weights := model.sparse_weights.get_dense_array()) is not None:
            weights = dense_weights[: matrix.shape[1]]
        elif scipy.sparse.issparse(matrix):
            weights = model.sparse_weights.take(matrix.indices)
            # Each entry gets a column of its own, so no array has an element for every feature.
            parts = matrix.data, np.arange(len(weights), dtype=matrix.indptr.dtype), matrix.indptr
            matrix = scipy.sparse.csr_array(parts, (matrix.shape[0], len(weights)))
        else:
            weights = model.sparse_weights.take(np.arange(matrix.shape[1]))
        margins = np.asarray(matrix @ weights + model.intercept)
        if offsets is not None:
            if np.shape(offsets) != margins.shape:
                raise InvalidInputError(
                    f"offsets has shape {np.shape(offsets)}; expected {margins.shape}"
                )
            margins = margins + np.asarray(offsets, np.float64)
        elif column := model.metadata.specification.offset_column:
            raise InvalidInputError(f"the model needs offsets, which column {column!r} had")
        if not np.isfinite(margins).all():
            row_index = np.argmin(np.isfinite(margins))
            raise InvalidInputError(f"row index {row_index} has a value that is not finite")
        return model.convert_margins(margins)

    def predict_table(self, table: Any) -> NDArray[np.float64]:
        """Score a dict of raw columns, a DataFrame or an Arrow table with the model's hashing."""
        return self._table_scorer(table, self.model)

    def predict_row(self, row: Mapping[Any, Any]) -> float:
        """Like predict_table for one row of raw cells, in microseconds."""
        return self._row_scorer(row, self.model)

    @cache_property
    def _row_scorer(self) -> Callable[[Mapping[Any, Any], Model], float]:
        with delay_forks():
            from dualgap.scoring.row_scoring import predict_row

        return predict_row

    @cache_property
    def _table_scorer(self) -> Callable[[Any, Model], NDArray[np.float64]]:
        with delay_forks():  # Matrices do not need pyarrow.
            from dualgap.scoring.table_scoring import predict_table

        return predict_table

    def refresh_model(self) -> bool:
        """Return whether another version was loaded. A failure is kept in last_error."""
        self._detect_native_fork()
        with self._refresh_lock:
            previous = self._model
            try:
                with self._connection_lock:
                    if self._stop_event.is_set():
                        raise DualgapError("the reader is closed")
                    if self._is_inherited:
                        self._replace_connection()
                self._loop.run_coroutine(self._load_new_version())
                self._last_error = None
            except Exception as error:
                self._record_error(error)
            return self._model is not previous

    def close(self) -> None:
        """Stop polling. The current model remains usable."""
        self._detect_native_fork()
        _OPEN_READERS.discard(self)
        with self._connection_lock:
            self._stop_event.set()
        if not self._is_inherited:
            self._loop.close()
            self._prefetch = WeightPrefetch(self._connection)  # Frees its weights.
        if self._thread.is_alive():
            self._thread.join()

    def _replace_connection(self) -> None:
        connection = self._create_connection()
        connection.network.cluster_tag = self._connection.network.cluster_tag
        self._connection, self._loop = connection, LoopThread(connection.network.close)
        self._prefetch = WeightPrefetch(connection)
        self._is_inherited = False

    def _start_polling(self, polls_immediately: bool = False) -> None:
        self._refresh_lock, self._connection_lock = threading.Lock(), threading.Lock()
        self._stop_event = threading.Event()
        self._thread = threading.Thread(
            target=self._poll_versions, args=[polls_immediately], name="dualgap-reader", daemon=True
        )
        self._thread.start()

    def _detect_native_fork(self) -> None:
        if self._process_id != (process_id := os.getpid()) and self in _OPEN_READERS:
            with _RESUME_LOCKS.setdefault(process_id, threading.Lock()):
                if self._process_id != process_id:
                    # The fork may be long past, so the first poll does not wait.
                    if self._poll_seconds is not None:
                        self._last_error = DualgapError("the reader has not polled since a fork")
                    self._resume_after_fork(polls_immediately=self._poll_seconds is not None)

    def _resume_after_fork(self, polls_immediately: bool = False) -> None:
        """A child has none of its parent's threads, and their locks may be held for ever."""
        self._is_inherited = True
        _INHERITED_CONNECTIONS.append((self._connection, self._loop, self._prefetch))
        try:
            self._start_polling(polls_immediately)
        except Exception as error:
            self._record_error(error)
        self._process_id = os.getpid()

    def _record_error(self, error: Exception) -> None:
        is_first = self._last_error is None and not self._stop_event.is_set()
        self._last_error = error if isinstance(error, DualgapError) else DualgapError(repr(error))
        if is_first:
            logger.warning("refresh_failed model=%s error=%r", self._name, str(self._last_error))

    async def _download_model(self, base: BaseWeights | None = None) -> tuple[Version, Model]:
        arguments = self._connection, self._name, self._selector, base, self._prefetch
        return await download_model(*arguments)

    async def _load_new_version(self) -> None:
        poll = await self._connection.send_read(PollVersion(self._name, self._selector))
        digest = self._version.weights
        base = BaseWeights(digest, self._model.sparse_weights) if digest else None
        if not self._is_new(poll.version):
            self._prefetch.record_poll(poll, base)
        else:
            version, model = await self._download_model(base)
            if self._is_new(version):
                self._version, self._model = version, model

    def _is_new(self, version: Version) -> bool:
        """Reads never go backward, so a lower or reused number means that a backup was restored."""
        loaded = self._version
        if version.version < loaded.version:
            raise ConflictError(
                f"the {self._selector} version of model {self._name!r} is {version.version}, but "
                f"this reader has version {loaded.version}, which a restore of the cluster has "
                "discarded; create a new reader to go back"
            )
        return any(getattr(version, name) != getattr(loaded, name) for name in _IDENTITY_FIELDS)

    def _poll_versions(self, polls_immediately: bool) -> None:
        timeout = 0.0 if polls_immediately else self._poll_seconds
        while not self._stop_event.wait(timeout):
            timeout = self._poll_seconds
            # Recording a failure can itself fail, as after a MemoryError.
            with contextlib.suppress(Exception):
                self.refresh_model()


def _resume_readers() -> None:
    for reader in list(_OPEN_READERS):
        reader._resume_after_fork()


os.register_at_fork(after_in_child=_resume_readers)
