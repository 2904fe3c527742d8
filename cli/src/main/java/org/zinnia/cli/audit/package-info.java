/** The commands that export and verify evidence, incidents and logs. */
@NullMarked
package org.zinnia.cli.audit;

import org.jspecify.annotations.NullMarked;
