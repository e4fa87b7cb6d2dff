"""File readers, row blocks, model files and the synthetic click generator."""
