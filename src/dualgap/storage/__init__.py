"""Content-addressed blobs, replication and the metadata store."""
