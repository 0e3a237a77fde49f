/** The promise check: clients record a run under faults, and a checker judges the record. */
@NullMarked
package org.keelrow.check;

import org.jspecify.annotations.NullMarked;
