# Required: an image that was built from the repository's Dockerfile, as NAME:TAG.
image: ""
imagePullSecrets: []

# Required: the Secret with the four files of the node credential from `dualgap certs`.
tlsSecret: ""

# true removes all pods and keeps their volumes.
stopped: false

# Coordinators listen on firstPort, servers on +1, workers on +2, and metadata nodes on +3, +4 and +53.
# Neither value can change later, because the metadata nodes store each other's addresses.
firstPort: 7400
clusterDomain: cluster.local

# Each role also takes these keys, in the form of the pod or container field of the same name:
#   affinity (default: at most one pod of the role per machine), nodeSelector, tolerations,
#   priorityClassName, serviceAccountName, env, envFrom, volumes and volumeMounts.
# podAnnotations and podLabels are added to its pods.

metadata:
  replicas: 5  # Or 3.
  maxUnavailable: 1
  storage: {size: 4Gi, className: ""}
  resources:
    requests: {cpu: 500m, memory: 1Gi}

coordinator:
  replicas: 3
  maxUnavailable: 1
  storage: {size: 1Gi, className: ""}
  resources:
    requests: {cpu: 2, memory: 4Gi}

server:
  replicas: 5  # At least 3; docs/performance.md has the sizing. Drain a server before you remove it.
  maxUnavailable: 1
  storage: {size: 100Gi, className: ""}
  # Admission counts the memory limit of a server or worker, which defaults to its request.
  resources:
    requests: {cpu: 2, memory: 8Gi}

worker:
  replicas: 4  # May be 0. null leaves the count to an autoscaler.
  maxUnavailable: 25%
  # A worker has one thread per requested core, and sizes its memory by the limit.
  resources:
    requests: {cpu: 8, memory: 28Gi}
  # The source of the volume that caches rows. The default is an emptyDir. To limit its size,
  # use an ephemeral volume: a worker cannot see the sizeLimit of an emptyDir on a disk.
  cacheVolume: {}
  # The URI or mounted directory that `dualgap import --on-workers` may read.
  importDirectory: ""
