"""One module per kind of promise. Each compares a history with it."""
