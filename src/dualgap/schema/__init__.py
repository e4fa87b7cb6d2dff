"""Read options, feature specifications, column types and input limits."""
