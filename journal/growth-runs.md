# Runs on 31 machines above the peak

One machine cannot hold 31 replicas at 300,000 transfers a second, and a few replicas send a tenth of the copies. Each question below needed the [standard network test](../docs/performance.md#the-standard-network-test).

## First question

With payment ids and without any tuning, which resource ends first at 300,000 a second, with even load and with two busy banks: a thread, the uplink, the socket buffers, the disk or a rule?

## Second question

The first run lost 3.5% of its packets, also on links without configured loss. Is that the sender's burst, the rate limit or the receiver? Three machines and a plain UDP sender answer that.

## Third question

Do packed batches, the node-wide pacer, spreading and the new limits hold with 30 copies of each batch, with even load, with two busy banks and with slow replicas? No local run has that many links.

## Fourth question

What breaks first when a region dies, when the busy banks change, beside a bulk file, and under ten liars? Each moves load between regions, which needs their real delays and uplinks.

## Fifth question

Do one holder for each fetch and the mark of a degraded replica remove the tail at 300,000 a second? Is a batch interval of 20 ms better than 40? Do the new limits keep honest banks fast under ten liars?

## Sixth question

Does a tenuring threshold of 1 shorten the pauses on slow hosts? Do slow voters that refuse bulk requests end the stall at the restart of a region? What is the goodput at twice the capacity?

## Seventh question

The figures of this version: each growth scenario, `heavy-loss`, and twice the capacity.
