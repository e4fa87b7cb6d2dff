"""The catalog's stored records, the clients' requests, and the root's transitions."""
