package org.zinnia.pkcs11;

import java.io.IOException;

/** A PKCS#11 function returned a code other than CKR_OK. */
final class CryptokiException extends IOException {
  static final long PIN_INCORRECT = 0xa0;
  static final long PIN_LOCKED = 0xa4;
  static final long USER_ALREADY_LOGGED_IN = 0x100;
  static final long ALREADY_INITIALIZED = 0x191;

  private static final long serialVersionUID = 1;

  private final long returnCode;

  CryptokiException(String functionName, long returnCode) {
    super("PKCS#11 function %s returned CK_RV 0x%x".formatted(functionName, returnCode));
    this.returnCode = returnCode;
  }

  long getReturnCode() {
    return returnCode;
  }

  /** The codes from CKR_PIN_INCORRECT to CKR_PIN_LOCKED all refuse a PIN. */
  boolean isPinRefusal() {
    return returnCode >= PIN_INCORRECT && returnCode <= PIN_LOCKED;
  }
}
