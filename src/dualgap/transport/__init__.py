"""Framing, remote calls and TLS."""
