/** Reads and admin entries. */
@NullMarked
package org.zinnia.node.gateway.query;

import org.jspecify.annotations.NullMarked;
