/** What a run leaves for the checker: gateway records, status samples and exported histories. */
@NullMarked
package org.zinnia.testbed.record;

import org.jspecify.annotations.NullMarked;
