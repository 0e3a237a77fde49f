/**
 * What parties do in a scenario's acts. Cheats use their own keys, and documents that their nodes
 * once exported, directly against the ledger.
 */
@NullMarked
package org.keelrow.drill.acts;

import org.jspecify.annotations.NullMarked;
