/** JUnit extensions and servers for the tests of the other modules. */
@NullMarked
package org.zinnia.testing;

import org.jspecify.annotations.NullMarked;
