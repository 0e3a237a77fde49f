/** The commands that talk to a node, as one of its parties. */
@NullMarked
package org.keelrow.cli.client;

import org.jspecify.annotations.NullMarked;
