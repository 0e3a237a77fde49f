/** The {@code keelrow} command. */
@NullMarked
package org.keelrow.cli;

import org.jspecify.annotations.NullMarked;
