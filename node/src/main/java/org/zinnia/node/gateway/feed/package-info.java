/** The banks' event feeds. */
@NullMarked
package org.zinnia.node.gateway.feed;

import org.jspecify.annotations.NullMarked;
