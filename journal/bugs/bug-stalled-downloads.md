# Stalled downloads kept model files in memory

**Found by** an independent model tester of clients, at f43e12c.

**Symptom.** Each HTTP reader that stopped reading kept a whole model file in a server's memory for ever.

**Cause.** Writes had no timeout.

**Fix.** A download has the same TCP timeout as binary calls. It counts time without progress, so a slow link is
unaffected.

The timeout alone closed the connection, but the error's traceback kept the file until a garbage collection.

**Tests.** `test_stalled_download_releases_its_file`.

**Cost.** A reader that accepts nothing for 60 s must download again.
