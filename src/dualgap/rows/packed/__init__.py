"""Block format 4, which journal/packed-blocks-format.md specifies."""
