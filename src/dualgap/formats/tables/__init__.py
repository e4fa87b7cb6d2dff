"""Converts the columns of CSV, Parquet and in-memory tables to features."""
