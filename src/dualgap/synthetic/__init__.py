"""Generates synthetic click logs."""
