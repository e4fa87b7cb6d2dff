"""Applies a model to files, tables and single rows, without a cluster."""
