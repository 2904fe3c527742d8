/**
 * Arithmetic on the Ed25519 curve, internal to the crypto package. Nothing here runs in constant
 * time, so it must never process a private key.
 */
@NullMarked
package org.zinnia.protocol.crypto.curve;

import org.jspecify.annotations.NullMarked;
