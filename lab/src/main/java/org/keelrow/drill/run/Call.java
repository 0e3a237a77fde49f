package org.keelrow.drill.run;

import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.Request;
import org.keelrow.drill.market.Deal;

/**
 * One request to a party. It is repeated under its id until it is done or has failed.
 *
 * @param request its tag is unique in the drill
 * @param deal the contract that it is about, if it is about one of the scenario's
 * @param dueNanos when it was due, by {@link System#nanoTime}
 */
public record Call(int party, Request request, @Nullable Deal deal, long dueNanos) {}
