/** The directories, ports and keys of a test cluster. */
@NullMarked
package org.zinnia.testbed.layout;

import org.jspecify.annotations.NullMarked;
