import contextlib
import os

from dualgap.storage.disk import FileDisk


def test_listing_omits_a_file_that_is_deleted_concurrently(tmp_path, monkeypatch):
    disk = FileDisk(tmp_path)
    for name in "deleted", "kept":
        disk.write_file(name, 0, [b"content"])
    entries = list(os.scandir(tmp_path))
    disk.delete_file("deleted")
    with monkeypatch.context() as patch:
        patch.setattr(os, "scandir", lambda _: contextlib.nullcontext(entries))
        assert disk.list_files() == {"kept": 7}
