# Where you have pushed the image of scripts/release, with a tag that names one build. Required.
image: ""

# One, or three and more. Before you lower it, drain the last broker.
brokers: 9

# The rack of every broker, for a cluster with one zone. Otherwise it is each pod's label
# topology.kubernetes.io/zone, which Kubernetes copies from the node from 1.35 on.
zone: ""

# A Secret with the keys secret, admin-password, certificate.pem and key.pem. By default it has the release's name.
secretName: ""

# Each broker's settings, as docs/settings.md names them. The chart adds its id, its addresses and the secrets' paths.
settings:
  memory: 20GiB
  # Leave a fifth of the volume free.
  log: {capacity: 400GB}
  cold: {memory: 8GiB, bandwidth: 400MB}
  logging: {json: true}
  # The name is required. Keys come from the service account's role, or from `envFrom`.
  bucket: {name: "", region: us-east-1}

envFrom: []
serviceAccountAnnotations: {}
imagePullSecrets: []
nodeSelector: {}
tolerations: []

volume:
  size: 500Gi
  storageClassName: ""

# There is no limit on the processor, whose pauses would look like a slow broker.
resources:
  requests: {cpu: 7, memory: 28Gi}
  limits: {memory: 28Gi}

# HAProxy on every node, which takes that node's clients away from a broker that has gone silent.
front:
  enabled: true
  image: docker.io/library/haproxy:3.2
  clusterDomain: cluster.local
  resources:
    requests: {cpu: 100m, memory: 128Mi}

# A PodMonitor and the alert rules, where the Prometheus operator is installed.
monitoring:
  labels: {}
  # A Secret with the keys username and password, of a user who may describe the cluster.
  # Without it, the series that name topics and groups are missing.
  loginSecretName: ""
