"""The intercept and the dense or large columns, which the leader solves with a full metric."""
