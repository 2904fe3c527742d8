/** How the services of a node reach its replica. */
@NullMarked
package org.zinnia.node.host;

import org.jspecify.annotations.NullMarked;
