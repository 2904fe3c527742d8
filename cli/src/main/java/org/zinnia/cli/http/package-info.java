/** The HTTP gateway. See docs/http-gateway.md. */
@NullMarked
package org.zinnia.cli.http;

import org.jspecify.annotations.NullMarked;
