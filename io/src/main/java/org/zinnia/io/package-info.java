/** TLS identities, event loops, timers and addresses, shared by replicas and gateways. */
@NullMarked
package org.zinnia.io;

import org.jspecify.annotations.NullMarked;
