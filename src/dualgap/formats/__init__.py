"""Reads files as rows: one Source class per file format."""
