/** Signature checks of entries, and their cached verdicts. */
@NullMarked
package org.zinnia.ledger.signature;

import org.jspecify.annotations.NullMarked;
