/** The workload and the faults of a run. */
@NullMarked
package org.zinnia.promises.run;

import org.jspecify.annotations.NullMarked;
