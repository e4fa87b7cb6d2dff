"""A job's plan, manifests and round messages. No module here performs I/O."""
