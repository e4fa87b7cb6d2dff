"""The dashboard page: static files, and the route that they poll."""
