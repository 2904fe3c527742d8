/** Immutable copies of the ledger state, in chunks under one root. */
@NullMarked
package org.zinnia.ledger.snapshot;

import org.jspecify.annotations.NullMarked;
