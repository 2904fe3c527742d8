/** Ed25519 keys, signatures, signing and verification. */
@NullMarked
package org.zinnia.protocol.crypto;

import org.jspecify.annotations.NullMarked;
