# A scrub timed out on a slow object store

An independent test of the storage fixes found this before their release.

With a store that supplied 1.8 MB/s, `node scrub` always reported that it could not reach the operator API.

One request reads at least one whole file, and had the 30 s timeout of all other requests. It now has 11 minutes, the operator API's own limit for a connection.

Cost: the scrub of a paused node takes that long to fail.

Test: `NodeScrubCommandTest`, whose mock answers after 31 s.
