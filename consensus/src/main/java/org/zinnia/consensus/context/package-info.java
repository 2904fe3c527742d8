/** What every part of the core shares: the host's ports, the epochs, and the peers. */
@NullMarked
package org.zinnia.consensus.context;

import org.jspecify.annotations.NullMarked;
