/** The state that only blocks of version 3 change. */
@NullMarked
package org.zinnia.ledger.state.legacy;

import org.jspecify.annotations.NullMarked;
