/**
 * The only code that uses the replica key, and the durable state that keeps it from
 * self-incrimination.
 */
@NullMarked
package org.zinnia.consensus.signer;

import org.jspecify.annotations.NullMarked;
