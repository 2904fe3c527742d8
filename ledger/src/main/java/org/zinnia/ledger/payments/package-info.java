/** Decides whether a payment id is used or a reference is paid. */
@NullMarked
package org.zinnia.ledger.payments;

import org.jspecify.annotations.NullMarked;
