/** The durable signer state. */
@NullMarked
package org.zinnia.storage.signer;

import org.jspecify.annotations.NullMarked;
