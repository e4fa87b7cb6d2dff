# The main job at the target size: where the time goes

## Questions that one machine cannot answer

[One worker's load](worker-load.md) ran on 32 cores, but with a quarter of the model, two servers and no network. The miniature has 64 workers, but they share cores, so every wait looks like computing.

1. Does the job certify at all with 8.4e9 rows and 1e9 features, within 32 GB of memory and disk for each worker, and 8 GB for each server? In how many rounds?
2. With 64 workers on 128 servers, is a phase limited by the workers' cores, the servers' cores, the links, or the leader? How long is the tail behind three slow workers?
3. What do the import, the planning and the readers cost with 1,344 partitions?

Each depends on the full model and on all links at once, so no smaller cluster answers it. A cluster of 15 small machines first checks the deployment scripts.
