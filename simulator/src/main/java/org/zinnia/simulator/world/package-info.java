/** The simulated clock, network, disks, replica hosts and gateways. */
@NullMarked
package org.zinnia.simulator.world;

import org.jspecify.annotations.NullMarked;
