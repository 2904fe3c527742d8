/** Results and receipts, read from stored blocks. */
@NullMarked
package org.zinnia.history.receipt;

import org.jspecify.annotations.NullMarked;
