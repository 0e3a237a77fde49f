/** Quotes, and the way of a request to its party and back. */
@NullMarked
package org.keelrow.node.api.commands;

import org.jspecify.annotations.NullMarked;
