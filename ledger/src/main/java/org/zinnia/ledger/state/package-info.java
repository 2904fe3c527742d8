/** The mutable accounts, gateways and banks. Internal to the ledger. */
@NullMarked
package org.zinnia.ledger.state;

import org.jspecify.annotations.NullMarked;
