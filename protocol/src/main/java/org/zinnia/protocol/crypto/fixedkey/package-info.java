/**
 * The implementation of {@code FixedKeyVerifier}, internal to the crypto package. It computes [S]B
 * - [k]A from precomputed tables for the base point B and each public key A.
 */
@NullMarked
package org.zinnia.protocol.crypto.fixedkey;

import org.jspecify.annotations.NullMarked;
