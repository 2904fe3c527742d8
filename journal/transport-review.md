# A review of the datagram transport

An independent review read the transport as a faulty peer, an observer and a spoofer would use it. Times are from one run on a busy machine.

## Faults

| Fault | How it showed | Fix |
|---|---|---|
| A gateway's entries could execute out of order. The batch lane is unordered, and a leader took batches by arrival. | `BatchOrderTest` failed with a delay of 60, 250 and 5,000 ms. | Each batch names its predecessor. |
| A gateway that reaches only its own replica was redirected without end. It stayed away for at least 30 s, and the replica forgets it after 20 s. | Read in the code; `ThrottlingReplicaTest` | It asks again after 3 s without another replica. |
| False reports of loss multiplied what a replica sends, outside every budget. | 113 MB sent for a message of 8 MB in 25 s, for 800 short packets | A new segment pays for three retransmissions. Beyond that the link uses TCP. |
| A peer that acknowledged one old packet a second made the list of sent packets grow without bound. | `FaultyPeerTest` | The path is abandoned at 131,072. |
| A record of 130 kB of empty segments allocated 22 MB, and each short segment could start a search over 128. | `FaultyPeerTest`, for the record | Only a record's last segment may be short. |
| A short acknowledgement started a search over a whole window. | 48 µs for each; now 15, both with the test's own encryption and assertions | One search for each 4 ms of sending time. No test asserts it. |
| A spoofed datagram cost a key derivation and a failed decryption. Addresses and ports are public. | 16 to 30 µs for each; now 0.06 | The first packet number is secret. An observer of the path can still cause the old cost. |
| A standby behind its replica's address translation got a socket with the same four addresses and ports. The kernel serves only one of them. | Read in the code; `PeerTransportTest` asserts that one socket opens. | One socket for each remote address, and the seat has precedence. |
| One ICMP error disabled segmentation offload until the next connection. Netty reports a refused `sendmmsg` as a plain I/O error. | Netty's bytecode | Only `EIO`, `EINVAL` and `EMSGSIZE` disable it. |

## The order of batches

| Option | Result |
|---|---|
| An ordered batch lane | Not built. One burst of loss would delay every later batch at each voter by a round trip, and fetched batches would still arrive in random order. |
| Gaps in each gateway's sequence numbers | Not built. The leader would read every entry, and a gateway could delay its replica's other gateways. |
| **A predecessor's digest in the message** | Chosen. Voters do not wait, and blocks do not change. |

The leader's deadline has only a tenth of a unit to spare, so the wait starts when a batch arrived or was first requested, whichever is earlier. It then overlaps the delay that a faulty origin can already cause by withholding.
The selective attacker names a predecessor that never arrives, and removes no correct leader. A batch that is more than one unit later than its successor still loses its position.

## Refuted suspicions

| Suspicion | Why not |
|---|---|
| Nonce reuse | Each direction of each connection has a new secret, and one counter that survives a fallback. A peer that echoes our secret only exposes itself. |
| Reflection | Datagrams go only to the IP address of an authenticated connection, and an unauthenticated one gets no answer. |
| Loss or duplicates across a fallback | Segments keep their numbers. A new connection has new keys, so old datagrams are invalid. |
| Overflow after a long uptime | The 32-bit fields are compared as differences, within windows of 16,320. |
| Another local process shares the port | `SO_REUSEPORT` needs the same user. Another user can bind it while no link is open, which leaves the links on TCP with a warning. |
| A multi-homed host | The socket binds the local address of the TLS connection. An address translation that changes ports leaves the link on TCP. |
| A lying redirect | The client avoids only the replica that sent it, for at most 60 s. Faulty peers cannot cause one, because it needs more slow links than the fault bound. |
| Short partitions now delay messages instead of dropping them | The shortest in any scenario lasts 10 s, twice the connection's timeout. |

The tests that the new module replaced had asserted three more things: the order of batches, their signature check on arrival, and a stream that arrives byte by byte. Each has a test again.

## Overload with every link on TCP

The guess was that goodput is low because links carry batches that the peer has already fetched. The commit "Hold own batches while a link is full" cancels those, and the next commit removes it again.
With 7 replicas on `heavy-loss` and 6,000 offered a second, one run each saved 3,204 a second without it and 3,049 with it. So the guess was not confirmed.
In both runs the leader changed often, and two replicas stayed over 100 blocks behind. Votes wait behind lost packets of batches on the single connection, which is the next thing to measure.

## Open at the time

[Both were closed later](overload.md#faulty-peers).

- **A faulty peer can hide congestion.** It reports the count of received packets and its own delay, and can acknowledge a packet that it has not seen. Its link then never slows down, up to its budget of 32 MiB a second for bulk data,
  while the correct links on the same uplink do. A proof of receipt would not be enough, because the peer can also inflate its minimum round trip. The remedy is one limit for all bulk data, which falls when more links than the fault bound see a queue.
- **Memory is bounded for each connection, not in all:** about 55 MB received, 55 MB unacknowledged and 42 MB queued. A faulty bank has three connections.
