"""Tasks, threads, retries, atomic files and kernel compilation."""
