"""Synthetic click logs, in which every random number is a hash of its position."""
