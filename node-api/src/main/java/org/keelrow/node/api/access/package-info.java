/** Who may do what: tokens, their shares and limits, and the audit trail. */
@NullMarked
package org.keelrow.node.api.access;

import org.jspecify.annotations.NullMarked;
