"""Hashing versions 1 to 3, whose keys are text. Stored datasets and models depend on every bit."""
