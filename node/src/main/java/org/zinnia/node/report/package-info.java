/** The CSV and ISO 20022 files for a bank's back office, which the console and commands share. */
@NullMarked
package org.zinnia.node.report;

import org.jspecify.annotations.NullMarked;
