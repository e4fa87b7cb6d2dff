"""Messages, stored records and state machines. No module here performs I/O or reads a clock."""
