# Nodes misjudge the limits of their containers

**Found by** a model tester, from reading the chart.

| Symptom | Cause | Fix |
|---|---|---|
| Admission counted a server's whole machine | The chart set no memory limit | The limit of a server or worker defaults to its request. A fixed default would conflict with a larger request in existing values |
| A worker could get `--threads=0` | Kubernetes passes an absent request as 0 | The option needs a request or a limit of CPU |
| A worker's cache could exceed `emptyDir.sizeLimit`, which evicts the pod | The file system reports the whole disk | The chart refuses that value, and names an ephemeral volume |
| A node planned with memory above `memory.high`, where it is throttled | Only `memory.max` was read | The smaller one applies |

**Cost.** A server that used more than its request is now limited to it.

**Tests.** `tests/deploy/test_chart_objects.py` and `test_memory_limit_is_the_smallest_of_all_cgroups`. None of this ran on a kubelet.

**Correction.** A model tester found that `values.yaml` still set the workers' limit to 28Gi, whatever they requested. It is removed: `test_memory_limit_of_a_worker_follows_its_request`.
