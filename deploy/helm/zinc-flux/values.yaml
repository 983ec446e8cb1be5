# The image that the repository's Dockerfile builds. The default tag is the chart's appVersion.
# A tag is a string, so quote one that looks like a number, or use --set-string.
image: {repository: zinc-flux, tag: ""}
imagePullSecrets: []

# Three or more values of the Kubernetes nodes' label `zoneLabel`. Never reorder or remove one: a node's
# ID is 100 times its zone's index, plus its own index in that zone.
zones: []
zoneLabel: topology.kubernetes.io/zone
clusterDomain: cluster.local

# The Secret with the files of `zinc-flux credentials`. The default is RELEASE-credentials.
credentialsSecret: ""

storage:
  # Run `zinc-flux node remove` for the last nodes of each zone before you lower it.
  nodesPerZone: 1
  # The volumes must honor syncs. Their latency is part of every commit.
  storageClassName: ""
  volumeSize: 20Gi
  resources:
    requests: {cpu: "1", memory: 2Gi}
  # Further keys of node.toml, as TOML text.
  settings: ""
  tolerations: []

hosts:
  # Your game server. The default is the image above, which runs the built-in planet.
  image: {repository: "", tag: ""}
  # Arguments for its entry point. The default suits the image above.
  args: [host, run, --log-format, json]
  # null leaves the number to an autoscaler.
  replicasPerZone: 2
  # The cores that one host can spend on ticks.
  coreCount: 1
  # The Secret whose key `token` has the scope `host`. The default is RELEASE-host-token.
  tokenSecret: ""
  # How long a new host must have run before an old one is stopped. Allow for loading terrain.
  minReadySeconds: 5
  resources:
    requests: {cpu: "1", memory: 512Mi}
  # Further variables, such as ZINC_FLUX_HOST_REQUIRES_REGION_READY.
  env: []
  tolerations: []

# A pod with the command line and the operator's token, for `kubectl exec`.
admin:
  enabled: true
