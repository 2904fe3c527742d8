/** The three ways to call Zinnia: the library, the commands and HTTP. */
@NullMarked
package org.zinnia.promises.client;

import org.jspecify.annotations.NullMarked;
