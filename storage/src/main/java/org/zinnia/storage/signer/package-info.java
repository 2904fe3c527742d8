/**
 * The durable signer state.
 *
 * <p><b>Signer sector:</b> version (1), write number (8), state length (4), state checksum (4), 491
 * bytes of state, checksum at the sector's file offset (4). The write number's parity selects the
 * slot. The state itself has version 3. Versions 1 and 2 are read, and earlier releases refuse the
 * state once it is written again.
 *
 * <p>{@code OWNER} has the line {@code zinnia-signer 1} with the chain id, and then one replica key
 * on each line. {@code epochs.trust} is replaced as a whole, before the signer state of a new epoch
 * is written.
 */
@NullMarked
package org.zinnia.storage.signer;

import org.jspecify.annotations.NullMarked;
