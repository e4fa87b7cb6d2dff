"""A leader's term, and the reads and commits of the root."""
