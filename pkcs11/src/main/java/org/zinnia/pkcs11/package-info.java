/** Signs with Ed25519 keys in a PKCS#11 token. The JDK's own PKCS#11 provider has no Ed25519. */
@NullMarked
package org.zinnia.pkcs11;

import org.jspecify.annotations.NullMarked;
