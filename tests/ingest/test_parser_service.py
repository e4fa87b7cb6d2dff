"""The requests that a parser process serves."""

import pytest

from dualgap import ReadOptions
from dualgap.errors import InvalidInputError
from dualgap.ingest import parser_service
from dualgap.ingest.parser_pool import DescribeFiles
from tests.ingest.support import write_rows


def test_worker_refuses_a_file_that_is_rotated_while_it_is_described(tmp_path, monkeypatch):
    def describe_rotated_file(*arguments):
        path.rename(tmp_path / "web.1")
        path.touch()
        return describe_file(*arguments)

    path, describe_file = write_rows(tmp_path / "web", 9), parser_service.describe_file
    monkeypatch.setattr(parser_service, "describe_file", describe_rotated_file)
    with pytest.raises(InvalidInputError, match="was modified during the import"):
        list(parser_service._compute_replies(DescribeFiles([bytes(path)], ReadOptions(), 1)))
