/** The open-loop load generator. */
@NullMarked
package org.zinnia.testbed.load;

import org.jspecify.annotations.NullMarked;
