"""Reads what earlier releases stored: dataset records, and the solver state of release 0.1.0.

The code for weights is frozen. It repeats that release's arithmetic operation for operation,
because the stored gaps hold for exactly those weights. tests/compatibility compares every bit.
"""
