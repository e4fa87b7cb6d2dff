"""A map releases the pages that a range of addresses selects."""

import mmap
import re
from pathlib import Path

from dualgap.storage.file_maps import find_map, map_descriptor


def count_mapped_pages(path):
    maps = Path("/proc/self/smaps").read_text()
    kibibytes = re.search(r"Rss: +(\d+)", maps[maps.index(str(path)) :])[1]
    return (int(kibibytes) << 10) // mmap.PAGESIZE


def test_release_of_a_range_unmaps_its_pages_and_keeps_their_content(tmp_path):
    (path := tmp_path / "rows").write_bytes(b"\1" * 16 * mmap.PAGESIZE)
    with path.open() as stream:
        content = map_descriptor(stream.fileno())
    file, address = find_map(content.data), content.ctypes.data
    file.set_readahead(False)
    assert content.all() and count_mapped_pages(path) == 16
    file.release_pages(range(address - 2**20, address))
    assert count_mapped_pages(path) == 16
    file.release_pages(range(address + 2 * mmap.PAGESIZE + 1, address + 4 * mmap.PAGESIZE + 1))
    # Linux may also unmap the rest of a folio that it splits.
    assert count_mapped_pages(path) <= 13
    file.prefetch_pages(range(address + 1, address + 2**20))
    assert content.all() and count_mapped_pages(path) == 16
