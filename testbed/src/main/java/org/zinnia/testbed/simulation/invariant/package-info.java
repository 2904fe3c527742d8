/** The promises, as checks over a simulated cluster. */
@NullMarked
package org.zinnia.testbed.simulation.invariant;

import org.jspecify.annotations.NullMarked;
