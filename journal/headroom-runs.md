# Headroom after a fault, on 31 machines

Each question needs the [standard network test](../docs/performance.md#the-standard-network-test): one machine has neither 31 uplinks nor the 150 cores that the load takes.

## What limits a drain?

Neither processors nor links were full in the runs of 0.4.0. So these runs sample each thread, each link and each flow limit during a slow quorum, a restart of all replicas, a fork and slow disks.

## Which targets does the result meet?

The changes interact through the uplinks and processors of 31 machines, so each target's scenario runs on them once more.
