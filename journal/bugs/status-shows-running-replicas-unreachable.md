# `status --all` showed running replicas as unreachable

**Found by** a first-use test, and reproduced on 0.4.0 with 20 busy loops on the command's core. All four replicas were `UNREACHABLE`, with the reason "TimeoutException". Eight loops did not suffice.

**Cause.** The one call to each replica had to load the gRPC and TLS classes and complete the handshake within its timeout.

**Wrong guess.** That the status waits behind other queries in the replica. It is answered at once.

**Fix.** A call that has timed out is repeated twice, on the same channel. The reason then says how long the command waited, also if the timeout of the TLS handshake ends an attempt after 10 s. An independent test with a paused replica showed that the first version printed Netty's error for that. A refused connection is still reported at once.

**Test.** `MemberStatusTest`.

**Cost.** A paused or cut-off replica delays the command by 10 to 15 s instead of 5 s. With `--watch`, only the first round takes that long.
