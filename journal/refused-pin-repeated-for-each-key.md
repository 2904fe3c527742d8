# Each key of a token presented a refused PIN again

**Found by** a code review. A second key of one SoftHSM token presented the PIN that the token had just refused. A few attempts lock a token.

**Cause.** Each key remembered its own last refused PIN, but the token counts the attempts.

**Fix.** The process remembers every refused PIN of each token, and serializes the logins to it.

**Cost.** A PIN that becomes valid after its refusal needs a restart of the process.

**Test.** `Pkcs11ProviderTest.presentsARefusedPinOnceForAllKeysOfAToken`.
