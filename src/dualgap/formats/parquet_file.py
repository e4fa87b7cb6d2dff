"""A ParquetFile whose reads of S3 are retried.

Reading through RemoteFile would retry them too, but pyarrow serializes the reads of a Python file.
"""

from collections.abc import Iterator, Sequence
from functools import partial
from typing import Any

import pyarrow.parquet as pq

from dualgap.files.remote_file import call_with_retries, iterate_with_retries


class RetryingParquetFile(pq.ParquetFile):  # type: ignore[misc]
    def __init__(self, *arguments: Any, **options: Any) -> None:
        call_with_retries(partial(super().__init__, *arguments, **options))

    def get_stored_names(self, names: Sequence[str]) -> list[str]:
        return list(names)

    def count_rows(self, indices: Sequence[int]) -> int:
        return sum(self.metadata.row_group(index).num_rows for index in indices)

    def read_row_groups(self, *arguments: Any, **options: Any) -> Any:
        return call_with_retries(partial(super().read_row_groups, *arguments, **options))

    def iter_batches(self, *arguments: Any, **options: Any) -> Iterator[Any]:
        return iterate_with_retries(partial(super().iter_batches, *arguments, **options))
