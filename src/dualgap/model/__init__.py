"""A model's objective, file and evaluation metrics."""
