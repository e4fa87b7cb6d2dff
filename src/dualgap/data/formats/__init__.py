"""One Source class per file format, and the code that they share."""
