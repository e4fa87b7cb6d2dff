"""Prototypes of the formats between workers, shards and storage."""
