"""The coordinator role: leadership, rounds and the HTTP API."""
