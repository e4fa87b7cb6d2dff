"""Content-addressed blobs and their replication."""
