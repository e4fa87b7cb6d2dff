# Security limits that remain

Each was compared with the documented promises. None breaks one, so they stay in `docs/security.md`.

- **Nodes share one credential, and host names are not verified.** The promises cover nodes that fail, not nodes that lie.
  A worker reads rows and computes the sums of a certificate, so a credential of its own would protect neither. The node
  authority signs one identity and its key is discarded, so a name would distinguish nothing.
- **A credential cannot be renewed or revoked alone.** Renewal of one would need an authority's key, which is promised
  never to be stored. The documented procedure is a planned stop, and loses nothing. That
  [running readers did not survive it](bugs/bug-reader-kept-old-credential.md) was a bug.
- **No rate limits, per-model permissions or encryption on disk.** These are features. Only callers with a credential, or
  the cluster's own user, can send requests unless `--insecure` is given. That
  [a paused reader held memory for ever](bugs/bug-stalled-downloads.md) was a bug.
