/** Several drivers, whose records and meters end up in the leading one's audit and report. */
@NullMarked
package org.keelrow.drill.crew;

import org.jspecify.annotations.NullMarked;
