/** Derives the replay blocks from the displaced entries. Internal to the ledger. */
@NullMarked
package org.zinnia.ledger.replay;

import org.jspecify.annotations.NullMarked;
