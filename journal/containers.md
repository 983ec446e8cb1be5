# Containers

## Problem

`configure` writes one directory per node, which an operator copies to its machine. A StatefulSet cannot do that, and a larger one
would need new files. Nothing here has run on Kubernetes; `tools/chart_check` runs the rendered pods as local processes.

## Where a node gets its certificate

| Option | Scaling needs | Exposure of the authority's key |
|---|---|---|
| One Secret with every node's files | A new Secret | None, but each pod can read every node's key |
| cert-manager | Its CSI driver, for a name per pod | None |
| The node signs its own at start | Nothing | The long-running process |
| **An init container signs it** | Nothing | That container, for a few milliseconds |

The last also leaves `NodeConfig` alone, so a game server that embeds a node uses it unchanged. Helm's `genCA` was no option: a
template that generates secrets replaces them in any rendering without access to the cluster.

## Node IDs

Each zone has a StatefulSet, because a volume belongs to a zone and pods cannot read their machine's labels. `3 * ordinal + zone` would need a shell in
the image. `ordinals.start = 100 * zone` makes the pod index label the ID, and the pod's name shows it. IDs need not be dense.

Three StatefulSets update at once, which would stop one replica in every zone. They use `OnDelete`.

## Wrong guess

I assumed that the check confined a pod by rewriting its container's mount paths. The init container names the data directory without mounting
it, so the first run wrote to the machine's real `/var/lib/zinc-flux`, and passed. The second run failed on that data. The check now refuses any
path outside a volume.
