"""Queues and plans jobs, and runs their rounds on workers and servers."""
