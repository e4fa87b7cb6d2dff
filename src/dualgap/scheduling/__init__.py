"""The leader's policy for time limits and the placement of work. It performs no I/O."""
