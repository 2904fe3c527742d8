/** The conventions that every command follows: help, JSON output, exit codes and error messages. */
@NullMarked
package org.zinnia.cli.base;

import org.jspecify.annotations.NullMarked;
