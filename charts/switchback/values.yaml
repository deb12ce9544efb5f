image:
  # Required: where you pushed the image that the repository's Dockerfile builds.
  repository: ""
  # By default, the chart's appVersion.
  tag: ""
  pullSecrets: []

servers:
  # As given to `switchback kubernetes`: 1, or from 3 to 64. With 0, the release has only agents.
  count: 3
  # How many cores each server starts workers for.
  processes: 2
  # Each server takes its node's zone, on Kubernetes 1.35 or later. With only two zones, writes then need both.
  readZones: true
  # Turn this on unless the namespace enforces Pod Security, which forbids it. The runtime's seccomp profile then lets a
  # server limit its etcd's sockets, so that etcd keeps its quorum while a firewall drops calls in one direction.
  allowPtrace: false
  storage: 500Gi
  storageClass: ""
  resources:
    requests: {cpu: "2", memory: 2Gi}
  # To show certificates of your own: a kubernetes.io/tls Secret. Renewals are picked up by themselves.
  certificateSecret: ""
  nodeSelector: {}
  tolerations: []

# One agent for each entry. `args` are those of `switchback agent`, and `env` is a container's.
#   cache-01:
#     args: [--cluster, cache-01, --valkey-cluster, "valkey://valkey.cache-01.svc:6379", --hits, cache_hit]
#     env:
#       - name: SWITCHBACK_VALKEY_PASSWORD
#         valueFrom: {secretKeyRef: {name: valkey, key: password}}
#     listen: true    # serve OFREP and record calls to other pods, behind the agents' token
#   cache-02:         # measures with the pods' own metrics, scraped or sent over OTLP
#     args: [--cluster, cache-02, --valkey-cluster, "valkey://valkey.cache-02.svc:6379",
#            --discover, "http://discovery.monitoring.svc/targets", --otlp, "[::]:4318"]
#   fares:            # drives a Kubernetes object, and gets a service account with rights to just that
#     args: [--cluster, shop-01, --setting, cpu=target.cpu]
#     kubernetes:
#       object: hpa/fares                # or deployment/NAME, statefulset/NAME or configmap/NAME
#       namespace: shop                  # by default, the release's
#       workloads: [deployment/fares]    # those that read the ConfigMap, or what the HPA scales (by default, the Deployment of its name)
#                                        # An HPA's target of another kind is RESOURCE.GROUP/NAME, such as rollouts.argoproj.io/fares
#       maxPods: 100                     # of a StatefulSet: a broken pod may be deleted if its number is lower
agents: {}

agentDefaults:
  # A kubernetes.io/tls Secret for the agent's ports. By default, the one that `switchback kubernetes` makes.
  certificateSecret: ""
  # Plain HTTP, for a service mesh that encrypts by itself.
  noTls: false
  storage: 2Gi
  storageClass: ""
  resources:
    requests: {cpu: 200m, memory: 256Mi}
  nodeSelector: {}
  tolerations: []

# For Go services, and Python ones that choose it. docs/relay.md also has it as a sidecar.
relay:
  onEachNode: false
  hostPath: /var/lib/switchback-relay
  # It holds a grant for these before their first process starts. It serves any other cluster too.
  clusters: []
  spoolMiB: 512
  # Give it a higher priority than the apps, so that a node which shuts down stops it last.
  priorityClassName: ""
  resources:
    requests: {cpu: 50m, memory: 128Mi}
  nodeSelector: {}
  tolerations: [{operator: Exists}]
