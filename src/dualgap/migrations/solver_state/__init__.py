"""Derives the weights of the versions that release 0.1.0 stored as solver state.

This package is frozen. It repeats that release's arithmetic operation for operation, because the
stored gaps hold for exactly those weights. tests/compatibility compares every bit.
"""
