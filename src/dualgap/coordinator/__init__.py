"""The coordinator role: leadership, and the requests that it serves."""
