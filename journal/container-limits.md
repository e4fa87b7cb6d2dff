# Running within a container's limits

## CPU quotas

`count_cores` read only the affinity, so a container with a quota of one CPU started a worker per core of its host. All
counts of cores already went through that function. It now also takes the smallest quota of the process's cgroups and their
ancestors, found by the code that finds the memory limit. A quota is rounded up, because rounding 1.5 down would leave a third
of it unused. It is cached, since scoring counts cores at each call. With mock cgroup files, a quota of one CPU and three
visible cores, `cluster start` starts one worker. No real quota was tested. pyarrow's own thread pool in a user's process is
left as it is.

## A read-only kernel cache

Numba's locators skip a directory in which they cannot create a file, so a user who could only read a complete cache compiled
at every start. The options, of which only the last was built:

- Accept the configured directory without the check. An image that was built on another CPU model would then compile at every
  start, even with a writable home directory.
- Read all of Numba's directories. An empty `NUMBA_CACHE_DIR` would no longer give a cold start.
- Read the configured directory, then the first writable one, and save to the latter.

The tests deny writes with an audit hook, because permission bits do not apply to root.

## The first start

The first cache miss of a process logs one line, so a start with a complete cache logs none. The launcher of a local cluster
compiles before it forks and had no logging; it now logs as a node does. The compilation is no shorter: it took 31 s of CPU
time in one run on a loaded machine.

## A first port

Coordinators come first, so that the URL is known before the start. A port in use is an error, since another port would defeat
the option. The first port cannot change once ports are assigned, because etcd members store each other's ports.
