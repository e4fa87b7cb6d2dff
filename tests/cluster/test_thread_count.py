import argparse

import pytest

from dualgap import LocalCluster
from dualgap.cli.role import add_arguments, create_node_settings
from dualgap.cluster import layout
from dualgap.errors import InvalidInputError
from dualgap.runtime.parallel import count_cores


@pytest.mark.parametrize(
    ("worker_count", "thread_count", "expected_count"),
    [(1, None, 8), (3, None, 2), (20, None, 1), (4, 6, 6)],
)
def test_local_workers_divide_the_cores(monkeypatch, worker_count, thread_count, expected_count):
    monkeypatch.setattr(layout, "count_cores", lambda: 8)
    planned = layout.plan_layout(None, None, {"worker": worker_count})
    planned.thread_count = thread_count
    assert planned.get_thread_count("worker") == expected_count


@pytest.mark.parametrize("options", [[], ["--threads", "3"]])
def test_worker_command_uses_all_cores_by_default(tmp_path, options):
    parser = argparse.ArgumentParser()
    parser.set_defaults(command="worker")
    add_arguments(parser)
    required = ["--data-directory", str(tmp_path), "--metadata-endpoints", "sqlite:///store"]
    settings = create_node_settings(parser.parse_args(required + options))
    assert settings.thread_count == (3 if options else count_cores())


def test_invalid_thread_count_is_refused():
    with pytest.raises(InvalidInputError, match="--threads must be 1 to 1024, got 0"):
        LocalCluster.start(None, 1, thread_count=0)
