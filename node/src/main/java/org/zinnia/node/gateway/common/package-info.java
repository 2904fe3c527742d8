/** Callers, admission, threads and chain access for every gateway call. */
@NullMarked
package org.zinnia.node.gateway.common;

import org.jspecify.annotations.NullMarked;
