"""Distributed training of sparse linear models, certified by a duality gap."""
