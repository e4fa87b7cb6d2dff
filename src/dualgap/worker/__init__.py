"""The worker role: caches blocks and runs the local solver."""
