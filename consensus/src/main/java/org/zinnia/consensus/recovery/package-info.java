/** The epoch change: reports, branch selection, the decision, and governance documents. */
@NullMarked
package org.zinnia.consensus.recovery;

import org.jspecify.annotations.NullMarked;
