/** Judges a record by the documents' promises, with none of the product's logic. */
@NullMarked
package org.keelrow.check.judge;

import org.jspecify.annotations.NullMarked;
