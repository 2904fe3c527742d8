/** The simulated clock, network, disks, replica hosts and gateways. */
@NullMarked
package org.zinnia.testbed.simulation.world;

import org.jspecify.annotations.NullMarked;
