/** Scenario files: the cluster, the load and the faults of one run. */
@NullMarked
package org.zinnia.testbed.scenario;

import org.jspecify.annotations.NullMarked;
