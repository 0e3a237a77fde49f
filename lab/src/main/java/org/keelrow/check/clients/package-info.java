/** The clients of a run. They use only the public API. */
@NullMarked
package org.keelrow.check.clients;

import org.jspecify.annotations.NullMarked;
