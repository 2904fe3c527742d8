/** Authentication of connections and calls by Ed25519 keys. */
@NullMarked
package org.zinnia.client.tls;

import org.jspecify.annotations.NullMarked;
