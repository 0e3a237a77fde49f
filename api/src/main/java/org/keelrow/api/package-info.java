/** The Java client. The messages and stubs that the schema generates are in {@code v1}. */
@NullMarked
package org.keelrow.api;

import org.jspecify.annotations.NullMarked;
