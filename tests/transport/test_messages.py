"""The bodies of requests."""

import msgspec
import pytest

from dualgap.storage.blob_messages import PutBlob, RelayPutBlob
from dualgap.transport.frames import CHUNK_SIZE
from dualgap.transport.messages import encode_request_in_parts


@pytest.mark.parametrize("is_relayed", [False, True])
def test_large_blob_is_sent_without_a_copy(is_relayed):
    content = bytes(range(256)) * (CHUNK_SIZE // 256 + 1)
    put = PutBlob("0" * 32, 7, True, memoryview(content))
    request = RelayPutBlob(put, 1.5) if is_relayed else put
    parts = encode_request_in_parts(request, "tag")
    assert [part.obj is content for part in parts if len(part) > 100] == [True]
    expected = msgspec.msgpack.encode((type(request).__name__, "tag", request))
    assert msgspec.msgpack.decode(b"".join(parts)) == msgspec.msgpack.decode(expected)
