"""A server's part of a step: the sums and the model of a shard of the sparse features."""
