/** Runs a scenario against a real network, audits it and reports. */
@NullMarked
package org.keelrow.drill;

import org.jspecify.annotations.NullMarked;
