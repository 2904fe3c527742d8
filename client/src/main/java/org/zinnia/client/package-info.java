/** The gateway library. It trusts no replica: start at {@link org.zinnia.client.ClientRuntime}. */
@NullMarked
package org.zinnia.client;

import org.jspecify.annotations.NullMarked;
