package org.keelrow.keeper.seal;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.store.Write;

/**
 * A write in clear, with what its sealed form adds to the {@link StateDigest}.
 *
 * @param member null for a deletion, or if it is not known
 */
public record Digested(Write write, StateDigest.@Nullable Member member) {}
