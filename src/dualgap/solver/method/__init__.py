"""The formulas of the method, for one row or one feature."""
