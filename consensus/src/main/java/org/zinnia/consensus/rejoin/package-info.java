/** What a restarted replica must learn from its peers before it signs. */
@NullMarked
package org.zinnia.consensus.rejoin;

import org.jspecify.annotations.NullMarked;
