package org.zinnia.pkcs11;

import java.io.IOException;

/** A PKCS#11 function returned a code other than CKR_OK. */
final class CryptokiException extends IOException {
  static final long PIN_INCORRECT = 0xa0;
  static final long PIN_LENGTH_INVALID = 0xa2;
  static final long PIN_LOCKED = 0xa4;
  static final long USER_ALREADY_LOGGED_IN = 0x100;
  static final long ALREADY_INITIALIZED = 0x191;

  private static final long serialVersionUID = 1;

  private final long returnCode;

  CryptokiException(String functionName, long returnCode) {
    super(
        "PKCS#11 function %s returned CK_RV 0x%x%s"
            .formatted(
                functionName, returnCode, returnCode == PIN_LOCKED ? " (the PIN is locked)" : ""));
    this.returnCode = returnCode;
  }

  long getReturnCode() {
    return returnCode;
  }

  /**
   * The codes from CKR_PIN_INCORRECT to CKR_PIN_LEN_RANGE refuse the PIN itself. CKR_PIN_EXPIRED
   * and CKR_PIN_LOCKED describe the token's state, which its administrator can change.
   */
  boolean isPinRefusal() {
    return returnCode >= PIN_INCORRECT && returnCode <= PIN_LENGTH_INVALID;
  }
}
