/** The commands that run, inspect and back up a node. */
@NullMarked
package org.zinnia.cli.operations;

import org.jspecify.annotations.NullMarked;
