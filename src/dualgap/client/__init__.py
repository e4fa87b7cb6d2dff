"""The Python interface: Client, ModelReader and the estimators."""
