"""Heartbeats, and the leader's view of live nodes. No module here performs I/O."""
