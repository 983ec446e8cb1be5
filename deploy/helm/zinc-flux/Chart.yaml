apiVersion: v2
name: zinc-flux
description: Zinc Flux storage nodes in three zones, and a fleet of remote hosts
version: 0.4.0
appVersion: "0.4.0"
# A node's ID is the ordinal of its pod, which needs `ordinals.start` and the pod index label.
kubeVersion: ">=1.32.0-0"
