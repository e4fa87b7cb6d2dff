"""The leader's Newton step on the frequent features and the dense block."""
