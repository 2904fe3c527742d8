/** The messages between replicas and their wire format. */
@NullMarked
package org.zinnia.consensus.message;

import org.jspecify.annotations.NullMarked;
