# The image and the Helm chart

No container engine was available. The Dockerfile's commands ran in a Debian 13 tree from `debootstrap`, which was also the first run on Python 3.13. They ran again after the extras for tables were added.

## Kernels for other processors

Numba's cache key has the CPU's name and features, so an image would compile again on every machine unlike the one that built it. `NUMBA_CPU_NAME` with empty
`NUMBA_CPU_FEATURES` fixes the key. These are three alternating runs of `benchmarks.row_stages` on 2M Criteo-like rows with one thread, on a loaded AMD EPYC, in ns per row:

| Target | Statistics | Pass | Evaluation |
|---|---|---|---|
| The machine's own | 304, 474, 396 | 248, 263, 328 | 154, 151, 213 |
| `x86-64-v3`, the default | 303, 299, 499 | 234, 288, 407 | 144, 167, 214 |
| `generic` | 690, 642, 873 | 1,020, 1,075, 1,170 | 379, 302, 369 |

A version trained with `x86-64-v3` passed its audit with the kernels of each other target.

The loaders of `compiler_process` omit the generators, most parsers and scoring, so `deploy/compile-kernels` also runs commands on small files. Ten kernels then had no cache
file: those of earlier releases' data, of attribute columns, of the Criteo generator, and of rare cases in the pass and the parsers. They compile into `/tmp` when they are needed.
In the run below, 15 nodes and their clients compiled nothing.

## Decisions

| Question | Choice | Why not the other |
|---|---|---|
| Probes | `curl` in the container | `httpGet` cannot present a certificate. `tcpSocket` succeeds for a hung process. A plaintext port would be a second listener in every role |
| Liveness | Any HTTP answer | Readiness fails on all nodes during a lost quorum, and would restart them all |
| Workers | A StatefulSet, with the pod's name as the id and its IP as the address | Each preempted pod of a Deployment would stay listed as absent for a day. A host name would be stale in DNS caches after a replacement |
| Zones | The pod's topology label | One StatefulSet per zone would update one server of each zone at once, which may be all replicas of a blob. An init container that reads its node needs cluster-wide permissions |
| Upgrades of the protocol, new credentials | The value `stopped` | A rolling update waits forever for its first pod, which cannot join the old ones |
| Process 1 | `tini` | A node ends a stuck shutdown with the default action of SIGALRM, which Linux does not apply to process 1 |
| Credentials | A Secret from `dualgap certs` | Helm's own functions would store the keys in the release, and repeat the certificates' layout |

## A worker that is gone

An import on workers needed every undrained worker, since each may have files of its own. After one preemption or a lower replica count, every hourly import from S3 would have
failed for a day. A worker's registration now has a digest of its import URI, and an absent worker is omitted if a live one has the same. Omitting every worker with a URI
was rejected: with different URIs, `--missing delete` would delete the absent one's partitions.

## One run on a control plane

The manual's commands ran against kube-apiserver, kube-scheduler and kube-controller-manager 1.34.3 with ten Node objects. A script did the kubelet's work: each pod ran its unchanged
arguments and probes as user 10001 in the read-only tree, in its own network and process namespaces, with host names from `/etc/hosts`.

Fifteen pods were ready after 13 s on three cores. The second of two evictions of servers was refused. A job that was submitted without workers certified once they returned. A rolling update of all
roles took 51 s, during which 10 jobs and audits succeeded and none failed. Every pod exited with status 0 within 0.7 s of SIGTERM.
