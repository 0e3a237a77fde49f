/** CSV files as spreadsheets save them. What could be read in two ways is refused. */
@NullMarked
package org.keelrow.api.sheet;

import org.jspecify.annotations.NullMarked;
