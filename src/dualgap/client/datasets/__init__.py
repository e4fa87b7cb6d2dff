"""Imports and deletes the partitions of datasets."""
