/** Scenario files: their model, and how they are read, checked and scaled. */
@NullMarked
package org.keelrow.drill.scenario;

import org.jspecify.annotations.NullMarked;
