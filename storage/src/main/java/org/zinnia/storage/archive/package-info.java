/** The second location of immutable files: a directory or an object store. */
@NullMarked
package org.zinnia.storage.archive;

import org.jspecify.annotations.NullMarked;
