"""Black-box fault tests. `python -m tests.faults --help` runs the recorder and the checker."""
