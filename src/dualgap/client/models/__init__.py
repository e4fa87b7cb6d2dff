"""Downloads, uploads, evaluates and audits model versions."""
