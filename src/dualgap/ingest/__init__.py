"""Turns files and matrices into stored partitions, on a client or on a worker."""
