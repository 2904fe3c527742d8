# A replica never signed again after an outage of its token

**Found by** an independent test of the operator's tools, which took a SoftHSM token away for 5 s.

**Cause.** The module was initialized once for the process, and does not find a lost token again. New sessions kept failing.

**Fix.** If a new session fails too, `ModuleLifecycle` calls `C_Finalize` and `C_Initialize` while no other call runs, at most once a second. Sessions of an earlier generation are discarded, because their handles can be reused.

**Cost.** The module's other keys log in again after each reset. A module that other code in the process initialized first is never reset; code that initializes it later loses its sessions.

**Test.** `Pkcs11ProviderTest.signsWithEveryKeyAgainAfterAnOutageOfTheDevice`.
