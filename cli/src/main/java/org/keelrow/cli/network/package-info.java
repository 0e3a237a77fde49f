/** The commands that lay out, run and change a network. */
@NullMarked
package org.keelrow.cli.network;

import org.jspecify.annotations.NullMarked;
