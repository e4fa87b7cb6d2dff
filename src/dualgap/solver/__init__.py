"""The mathematics of training. No module here performs I/O or reads a clock."""
