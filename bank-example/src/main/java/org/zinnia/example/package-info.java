/** An application that pays and books exactly once, on several hosts. */
@NullMarked
package org.zinnia.example;

import org.jspecify.annotations.NullMarked;
