/** How figures are typed and shown. */
@NullMarked
package org.keelrow.cli.text;

import org.jspecify.annotations.NullMarked;
