package org.keelrow.protocol.command;

import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.keelrow.protocol.codec.Blob;

/**
 * The token behind a command, for a party whose policy has a {@link Policy.Guard}.
 *
 * @param asked the request as an approver is to see it, in the same bytes at each repeat
 * @param scale gives the most that a deal could cost, or {@link Proposal#UNWEIGHED}. It must be
 *     pure.
 * @param hasTheFiles whether it has shown that it can write the node's files, which hold the key
 * @param hasEnded whether the token with some id is revoked or has expired
 */
public record Asker(
    String token,
    Supplier<Blob> asked,
    ToLongFunction<Deal> scale,
    boolean hasTheFiles,
    Predicate<String> hasEnded) {}
