/** What the core needs from its host. The node and the simulator each implement these. */
@NullMarked
package org.zinnia.consensus.port;

import org.jspecify.annotations.NullMarked;
