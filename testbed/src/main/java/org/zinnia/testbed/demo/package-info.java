/** The demonstration: one fork and its recovery, told on the terminal. */
@NullMarked
package org.zinnia.testbed.demo;

import org.jspecify.annotations.NullMarked;
