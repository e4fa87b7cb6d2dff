"""Reads the data of earlier releases. Each module is in the layer of its caller."""
