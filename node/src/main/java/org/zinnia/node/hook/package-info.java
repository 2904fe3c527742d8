/** Extension points through which tests emulate networks and observe or alter peer messages. */
@NullMarked
package org.zinnia.node.hook;

import org.jspecify.annotations.NullMarked;
