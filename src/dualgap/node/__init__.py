"""Behavior that every role shares."""
