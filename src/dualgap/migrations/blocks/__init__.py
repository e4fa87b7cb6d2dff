"""Blocks of formats 1 and 3, which releases before 0.4.0 wrote. They are never rewritten."""
