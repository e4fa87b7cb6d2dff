import pytest

from tests.client.worker_disks import start_worker_disks


@pytest.fixture(scope="module")
def running_disks(tmp_path_factory):
    with start_worker_disks(tmp_path_factory.mktemp("disks")) as disks:
        yield disks


@pytest.fixture
def disks(running_disks, unique_name):
    """The workers a, b and c, each with an empty directory logs."""
    running_disks.reset_disks(unique_name)
    return running_disks
