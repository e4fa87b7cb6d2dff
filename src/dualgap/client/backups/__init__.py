"""Copies a running cluster's committed state to a directory or an object store, and back."""
