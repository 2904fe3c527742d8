/** File access, checksums, the data directory and store options. */
@NullMarked
package org.zinnia.storage.disk;

import org.jspecify.annotations.NullMarked;
