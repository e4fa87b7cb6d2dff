"""Joins a node to its cluster: identity, registration and the link to the leader."""
