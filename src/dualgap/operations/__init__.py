"""Imports, evaluations and audits that a caller divides among the workers."""
