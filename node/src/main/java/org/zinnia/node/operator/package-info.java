/** The operator API: health checks, metrics, status and evidence over HTTP. */
@NullMarked
package org.zinnia.node.operator;

import org.jspecify.annotations.NullMarked;
