# Reads without a quorum, and from an excluded replica

**Found by** a check of recorded requests, and an independent test of recoveries. Without a quorum, 54 of 60 balances had no stale mark.
After a recovery, a host with only the genesis file read the old balances and gateways of its bank's excluded replica.

**Cause.** `GetAccount` replaced the view's mark with one that covers only an epoch change. The library's reads of accounts and gateways did not ask a quorum for newer epochs first, and accepted the state `EXCLUDED`.

**Fix.** The replica keeps both marks. Those reads refresh the epochs as the others do, and no read takes an answer in `EXCLUDED` unless `atBank` selects that replica.
`transfer get` and `transfer prove-unused`, which dropped the mark, print it.

**Cost.** A new process asks a quorum once before its first such read, which takes up to 5 s if too many replicas are silent.

**Tests.** `StaleReadTest`, `FaultyReplicaReadTest` and `ExcludedReplicaReadTest`.
