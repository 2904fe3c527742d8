/** The output files of a run: report.json, report.html and the evidence. */
@NullMarked
package org.zinnia.testbed.report;

import org.jspecify.annotations.NullMarked;
