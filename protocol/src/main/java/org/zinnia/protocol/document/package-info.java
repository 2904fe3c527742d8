/** The JSON files that people exchange, their offline verification, and private key files. */
@NullMarked
package org.zinnia.protocol.document;

import org.jspecify.annotations.NullMarked;
