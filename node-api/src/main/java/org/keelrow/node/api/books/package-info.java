/** What clients read: a party's contracts, money, positions and statements, and the ledger. */
@NullMarked
package org.keelrow.node.api.books;

import org.jspecify.annotations.NullMarked;
