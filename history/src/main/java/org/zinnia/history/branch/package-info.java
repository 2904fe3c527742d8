/** What a recovery did with the entries that it displaced, derived from the stored blocks. */
@NullMarked
package org.zinnia.history.branch;

import org.jspecify.annotations.NullMarked;
