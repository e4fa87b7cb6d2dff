"""Blocks in simulated cache files, which record the pages that are requested."""

from dualgap.solver.local import windows
from dualgap.solver.local.block_table import PackedBlock


class Source:
    """requests has the (source, addresses) of all sources that have not been released."""

    def __init__(self, addresses, requests):
        self.addresses, self.requests = addresses, requests
        self.read_byte_count, self.has_readahead = 0, True

    def prefetch_pages(self, addresses=None):
        self.requests.append((self, addresses or self.addresses))
        self.read_byte_count += len(addresses or self.addresses)
        if addresses:
            max_byte_count = windows.MAPPED_WINDOW_COUNT * windows.WINDOW_BYTE_COUNT
            assert sum(len(item) for _, item in self.requests) <= 1.05 * max_byte_count
        else:
            assert len(self.requests) <= windows.MAPPED_WINDOW_COUNT * windows.WINDOW_SOURCE_COUNT

    def release_pages(self, addresses=None):
        self.requests.remove((self, addresses or self.addresses))

    def set_readahead(self, is_enabled):
        self.has_readahead = is_enabled


def stream_blocks(blocks, keys, requests):
    """Replace the blocks of keys by copies in one streamed file."""
    content = memoryview(b"".join(blocks[key].content for key in keys) + bytes(4096))
    offset = 0
    for key in keys:
        size = blocks[key].header.byte_count
        blocks[key] = PackedBlock(content[offset : offset + size], blocks[key].dictionary)
        offset += size
    if keys:
        address = blocks[keys[0]].address
        source = Source(range(address, address + offset), requests)
        for key in keys:
            blocks[key].source = source


def scale_window_sizes(blocks):
    """Return the constants of windows.py for which the largest source is a full cache file."""
    size = max((len(block.source.addresses) for block in blocks if block.source), default=0)
    factor = size * windows.WINDOW_SOURCE_COUNT / windows.WINDOW_BYTE_COUNT or 1
    names = "WINDOW_BYTE_COUNT", "MIN_EXTENT_BYTE_COUNT"
    return {name: int(factor * getattr(windows, name)) for name in names}
