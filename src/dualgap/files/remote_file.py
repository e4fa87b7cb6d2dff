"""A raw stream over a file of pyarrow.fs, and the retries that its S3 client omits."""

import errno
import io
import os
import time
from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from typing import Any, TypeVar

from dualgap.errors import InvalidInputError

Item = TypeVar("Item")

TRANSCODING_MESSAGE = (
    "GCS provides neither the size nor ranges of an object with Content-Encoding: gzip; upload it "
    "without that metadata, as a .gz file if it is text and otherwise uncompressed"
)
# pyarrow gives the AWS SDK a buffer of the range's length. If S3's error document does not fit it,
# the SDK reports this instead of the status, and does not retry.
HIDDEN_S3_STATUS_MESSAGE = "Failed to flush response stream"
RETRY_DELAYS_SECONDS = 0.1, 0.4, 1.6


def iterate_with_retries(read_items: Callable[[], Iterable[Item]]) -> Iterator[Item]:
    """After a hidden S3 status, call read_items again and skip the items that were yielded."""
    delays, item_count = list(RETRY_DELAYS_SECONDS), 0
    while True:
        try:
            for item in islice(read_items(), item_count, None):
                item_count += 1
                yield item
            return
        except OSError as error:
            if not (delays and HIDDEN_S3_STATUS_MESSAGE in str(error)):
                raise
        time.sleep(delays.pop(0))


def call_with_retries(read: Callable[[], Item]) -> Item:
    (result,) = iterate_with_retries(lambda: [read()])
    return result


class RemoteFile(io.RawIOBase):
    """Defers each seek until a read needs it.

    On GCS, a seek starts a download, which the service refuses at the end of the object.
    is_transcoded means that GCS decompresses the object, which allows only sequential reads.
    """

    def __init__(self, native_file: Any, is_transcoded: bool) -> None:
        self._native_file, self._is_transcoded = native_file, is_transcoded
        self._position = self._native_position = 0
        self._byte_count: int = native_file.size()

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        starts = {os.SEEK_SET: 0, os.SEEK_CUR: self._position, os.SEEK_END: self._byte_count}
        if (position := starts[whence] + offset) < 0:
            raise OSError(errno.EINVAL, os.strerror(errno.EINVAL))
        if self._is_transcoded and (whence == os.SEEK_END or position not in (0, self._position)):
            raise InvalidInputError(TRANSCODING_MESSAGE)
        self._position = position
        return position

    def readinto(self, buffer: Any) -> int:
        # A sequential read of a transcoded object may exceed _byte_count, its stored size.
        if self._position != self._native_position:
            if self._position >= self._byte_count:
                return 0
            self._native_file.seek(self._position)
            self._native_position = self._position
        byte_count: int = call_with_retries(lambda: self._native_file.readinto(buffer))
        self._position = self._native_position = self._position + byte_count
        return byte_count

    def readall(self) -> bytes:
        """The inherited method alone would send a request for every few kilobytes."""
        return (self.read(max(0, self._byte_count - self._position)) or b"") + super().readall()

    def close(self) -> None:
        super().close()
        self._native_file.close()
