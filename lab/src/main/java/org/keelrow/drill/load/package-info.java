/**
 * What honest parties do in a drill: the book, the phases' traffic, the fixings and cashing out.
 */
@NullMarked
package org.keelrow.drill.load;

import org.jspecify.annotations.NullMarked;
