"""A client's connection, retries and event loop."""
