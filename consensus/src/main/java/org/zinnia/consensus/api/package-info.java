/** What the core and its host exchange. The node and the simulator are the two hosts. */
@NullMarked
package org.zinnia.consensus.api;

import org.jspecify.annotations.NullMarked;
