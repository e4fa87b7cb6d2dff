"""True bounds on the objective, and their audit."""
