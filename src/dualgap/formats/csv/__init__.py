"""CSV and TSV files: their layout, quoting and parsing."""
