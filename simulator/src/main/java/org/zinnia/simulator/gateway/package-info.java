/** The client library and the gateway API in simulated time, and the programs that use them. */
@NullMarked
package org.zinnia.simulator.gateway;

import org.jspecify.annotations.NullMarked;
