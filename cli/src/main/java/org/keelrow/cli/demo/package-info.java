/** One forward's whole life, on a real local network. */
@NullMarked
package org.keelrow.cli.demo;

import org.jspecify.annotations.NullMarked;
