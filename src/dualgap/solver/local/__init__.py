"""A worker's part of a step: its rows, its copy of the model, and its passes over them."""
