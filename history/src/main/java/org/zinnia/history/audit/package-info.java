/** Offline checks of a stored log, and the incident bundle. */
@NullMarked
package org.zinnia.history.audit;

import org.jspecify.annotations.NullMarked;
