"""Finds and opens input files, locally and in object stores."""
