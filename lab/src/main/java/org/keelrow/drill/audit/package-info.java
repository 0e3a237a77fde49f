/**
 * Works out what each party is owed from the record of a drill, and holds that against the nodes
 * and the ledger. It uses the protocol's data types, and none of the arithmetic that it checks.
 */
@NullMarked
package org.keelrow.drill.audit;

import org.jspecify.annotations.NullMarked;
