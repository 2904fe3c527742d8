# A token that returned before its keys was never used again

**Found by** an independent test of the operator's tools, which copied a SoftHSM token back file by file.

**Cause.** The module listed the objects while there were none. A missing key counted as a configuration error, after which the module was not initialized again.

**Fix.** Once a key has been opened, its absence is a failure of the device.

**Cost.** While a key is missing, its module is initialized again at most once a second.

**Test.** `Pkcs11ProviderTest.signsAgainIfTheTokenReturnsBeforeItsKeys`.
