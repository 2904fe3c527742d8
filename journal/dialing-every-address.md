# Replicas dialed only the first address of a name

**Found by** an independent test based on other systems' bug reports. Replicas whose names had a dead first address never connected.

**Cause.** `PeerSockets` resolved one address.

**Fix.** Successive attempts rotate through all addresses, from the first after each disconnection. Unlike a fallback within one attempt, this also passes an address that accepts TCP and fails the handshake.

**Cost.** After a peer's restart, a link can settle on a later address although the first works.

**Test.** `MultihomedPeerTest`.
