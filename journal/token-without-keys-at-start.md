# A node that started before its token had keys stayed down

**Found by** a review of [the fix for a running node](token-returns-before-its-keys.md).

**How it showed.** With a SoftHSM token that had no keys yet, `node start` exited with 2, after which the systemd unit does not restart it.

**Cause.** A key that had never been opened counted as a configuration error, although a token that is starting gives the same answer.

**Fix.** A missing key is always a failure of the device, as a missing token is. The exit code is 3.

**Cost.** A wrong `object` or `id` also gives exit code 3, in every command, and systemd retries it. A refused PIN still gives 2 at a start.

**Test.** `Pkcs11ProviderTest.reportsAnAbsentKeyAsUnavailableWithoutRepeatingThePin`.
