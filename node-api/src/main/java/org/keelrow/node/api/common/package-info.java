/** What the API's packages share: refusals, checks of input, names, pages and contracts' terms. */
@NullMarked
package org.keelrow.node.api.common;

import org.jspecify.annotations.NullMarked;
