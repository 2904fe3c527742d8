/** The zinnia-testbed command. */
@NullMarked
package org.zinnia.testbed;

import org.jspecify.annotations.NullMarked;
