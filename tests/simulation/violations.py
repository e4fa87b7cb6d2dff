"""The exception that every check of the simulator raises."""


class Violation(AssertionError):
    """check names the violated property; docs/simulator.md lists the names."""

    def __init__(self, check, message):
        super().__init__(f"{check}: {message}")
        self.check = check


def require_property(condition, check, message):
    if not condition:
        raise Violation(check, message)
