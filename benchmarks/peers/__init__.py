"""Compares dualgap with other solvers on one machine."""
