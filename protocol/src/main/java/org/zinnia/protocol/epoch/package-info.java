/** Epoch changes: reports, decisions, governance documents, and the records that clients follow. */
@NullMarked
package org.zinnia.protocol.epoch;

import org.jspecify.annotations.NullMarked;
