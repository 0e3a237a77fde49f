package org.keelrow.protocol.command;

import java.util.function.ToLongFunction;

/**
 * What the holder of one token may put at risk in a day.
 *
 * @param token the token's id
 * @param scale gives the most that a deal could cost, or refuses it. It must be pure.
 */
public record TokenLimit(String token, long cents, ToLongFunction<Deal> scale) {}
