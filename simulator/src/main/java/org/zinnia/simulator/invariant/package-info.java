/** The promises, as checks over a simulated cluster. */
@NullMarked
package org.zinnia.simulator.invariant;

import org.jspecify.annotations.NullMarked;
