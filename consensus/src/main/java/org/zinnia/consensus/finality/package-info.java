/** Checkpoint attestation and certification. */
@NullMarked
package org.zinnia.consensus.finality;

import org.jspecify.annotations.NullMarked;
