/** The rules that only stored blocks of versions 1 to 3 need. */
@NullMarked
package org.zinnia.ledger.legacy;

import org.jspecify.annotations.NullMarked;
