"""Lists the blocks of a simulated dataset."""

from dualgap.training.manifest import enumerate_blocks
from tests.simulation.datasets import encode_partition


def list_blocks(*identities):
    encoded = [encode_partition(identity) for identity in identities]
    partitions = [item.partition for item in encoded]
    return tuple(enumerate_blocks(partitions, [item.block_list for item in encoded]))
