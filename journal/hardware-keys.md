# Keys in a hardware security module

**Problem.** Key files could hold a URI, but no provider existed, and the replica signed on its consensus thread. A network device answers in milliseconds, and the thread signs up to four times for each block.

| Option | Result |
|---|---|
| The JDK's SunPKCS11 | Has no Ed25519. |
| A JNI wrapper | Another native library for each architecture. |
| The foreign function API (chosen) | Twelve functions, all with word-sized arguments, so one call path serves them. It needs Java 22, so it is its own artifact. |

SoftHSM 2.6.1 takes 0.28 ms for a signature. No real device was tried. The provider verifies every signature, because a handle or a label can denote another key after a reconnection.

**Where to sign.** A vote is released only after the next sync anyway, so the sync thread now signs it, after the fsync. The background pool was rejected: it has a low priority and hashes the state.
A second thread beside the fsync would hide the shorter of the two latencies; that is left until a device shows the need. The report of an epoch change is still signed on the consensus thread, because the signer state stores
its signature. That happens once in an epoch, while writes are refused.

**What the outage test found.** A failing key threw inside the client's event loop, which left entries marked as in flight or stopped the client from starting, without any status. The replica reported it as a disk failure.
Both now name the cause and resume.
