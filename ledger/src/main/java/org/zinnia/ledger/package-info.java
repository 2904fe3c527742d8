/** Deterministic execution, undo, replay and the state root. */
@NullMarked
package org.zinnia.ledger;

import org.jspecify.annotations.NullMarked;
