/** The gateway's durable record of what it has submitted. */
@NullMarked
package org.zinnia.client.journal;

import org.jspecify.annotations.NullMarked;
