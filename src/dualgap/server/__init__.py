"""The server role: stores blobs and aggregates feature shards."""
