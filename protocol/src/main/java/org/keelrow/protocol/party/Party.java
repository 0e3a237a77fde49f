package org.keelrow.protocol.party;

import java.util.List;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.message.Message;

/**
 * One hub or trader, as a pure state machine. Events go in through the {@code on} methods, which
 * only take note; {@link #flush} does the work and gives back its effects. One thread at a time.
 *
 * <p>The first event must be a snapshot block, which the directory has already applied.
 */
public final class Party {
  /** Reads the party's records from the store, to rebuild its Merkle trees and its agenda. */
  public Party(Setup setup) {}

  /** Every block, in order, with the statuses whose accounts include this party. */
  public void onBlock(long height, List<Status> statuses) {}

  /** A message, which the host has made sure is from that account's node. */
  public void onMessage(int from, Message message) {}

  /** A command. The reply, with the same ticket, may be long in coming. */
  public void onCommand(long ticket, String requestId, Command command) {}

  /** The writes of this batch and all before it are saved. */
  public void onSaved(long batch) {}

  /** Whether a flush with a fresh view would do something. */
  public boolean hasWork() {
    return false;
  }

  /**
   * Does a bounded amount of work; call it again while {@link #hasWork}.
   *
   * @param fresh whether the blocks given to this party were all that there were less than {@link
   *     Params#staleAfterMs} ago, judged after the events were given. If not, the party signs
   *     nothing and lets nothing count.
   */
  public Effects flush(boolean fresh) {
    return new Effects(0, List.of(), List.of(), List.of(), List.of(), List.of(), 0);
  }
}
