"""Node processes, the local launcher, the etcd supervisor and certificates."""
