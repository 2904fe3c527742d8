/** Checkpoint attestation and certification. */
@NullMarked
package org.zinnia.consensus.checkpoint;

import org.jspecify.annotations.NullMarked;
