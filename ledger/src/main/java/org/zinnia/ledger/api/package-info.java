/** The values that the ledger takes and returns. */
@NullMarked
package org.zinnia.ledger.api;

import org.jspecify.annotations.NullMarked;
