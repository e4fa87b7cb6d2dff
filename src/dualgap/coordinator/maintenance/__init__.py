"""Background work: garbage collection, repair and monitoring."""
