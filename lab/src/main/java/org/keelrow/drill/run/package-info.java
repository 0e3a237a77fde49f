/**
 * A drill's view of a running network, wherever that runs: how requests are sent and recorded, and
 * how blocks are followed.
 */
@NullMarked
package org.keelrow.drill.run;

import org.jspecify.annotations.NullMarked;
