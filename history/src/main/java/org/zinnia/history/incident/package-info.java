/** The analysis and the timeline of one epoch change. */
@NullMarked
package org.zinnia.history.incident;

import org.jspecify.annotations.NullMarked;
