/** An application that pays and books exactly once, on any number of hosts. */
@NullMarked
package org.zinnia.example;

import org.jspecify.annotations.NullMarked;
