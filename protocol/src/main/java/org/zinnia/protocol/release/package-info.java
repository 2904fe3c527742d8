/** The versions of releases, and the document that upgrades the peer protocol. */
@NullMarked
package org.zinnia.protocol.release;

import org.jspecify.annotations.NullMarked;
