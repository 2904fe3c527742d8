/**
 * Reading of the tables that people write, and writing of those that they open in a spreadsheet.
 */
@NullMarked
package org.zinnia.cli.csv;

import org.jspecify.annotations.NullMarked;
