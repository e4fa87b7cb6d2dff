"""Prints a job id that stays the same until the datasets' rows change or the job ends uncertified.

Usage: DUALGAP_CLUSTER=URL job_id.py PREFIX DATASET...
"""

import hashlib
import itertools
import os
import sys

from dualgap import Client

prefix, *names = sys.argv[1:]
tls_directory = os.environ.get("DUALGAP_TLS_DIRECTORY") or None
with Client(os.environ["DUALGAP_CLUSTER"], tls_directory=tls_directory) as client:
    identities = [[part.identity for part in client.get_dataset(name).partitions] for name in names]
    jobs = client.list_jobs()
    retained = {(item.model, item.job) for item in client.list_versions() if item.certified}

obsolete_ids = {
    job.options.job_id
    for job in jobs
    if job.state in ("failed", "cancelled")
    or (job.state == "certified" and (job.options.model, job.options.job_id) not in retained)
}
digest = hashlib.sha256(repr(identities).encode()).hexdigest()[:12]
job_ids = (f"{prefix}-{digest}-{attempt}" for attempt in itertools.count(1))
print(next(job_id for job_id in job_ids if job_id not in obsolete_ids))
