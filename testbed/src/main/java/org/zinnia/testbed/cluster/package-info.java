/** The files and processes of a test cluster. */
@NullMarked
package org.zinnia.testbed.cluster;

import org.jspecify.annotations.NullMarked;
