"""Sparse rows in memory, their summaries, and their stored form as blocks."""
