"""Reads and writes the committed state of jobs and versions as blobs."""
