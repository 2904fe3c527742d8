/** What a gateway holds: receipts and reversal proofs. */
@NullMarked
package org.zinnia.protocol.receipt;

import org.jspecify.annotations.NullMarked;
