/**
 * The client API's server. {@link org.keelrow.node.api.KeelrowService} lists the calls. Each passes
 * {@link org.keelrow.node.api.access.Access} before it touches a party.
 */
@NullMarked
package org.keelrow.node.api;

import org.jspecify.annotations.NullMarked;
