/**
 * A desk's forwards at the published prices, today or on an earlier day, and their daily result.
 */
@NullMarked
package org.keelrow.node.api.results;

import org.jspecify.annotations.NullMarked;
