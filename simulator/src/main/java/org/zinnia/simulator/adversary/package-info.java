/** Malicious behavior at the message level, shared by the simulator and by real processes. */
@NullMarked
package org.zinnia.simulator.adversary;

import org.jspecify.annotations.NullMarked;
