"""Reads the logs of Delta Lake and Iceberg tables. formats/lake_file.py reads their rows."""
