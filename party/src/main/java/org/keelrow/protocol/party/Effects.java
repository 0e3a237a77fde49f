package org.keelrow.protocol.party;

import java.util.List;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.store.Write;

/**
 * What a party wants done. The host saves the writes atomically. It releases the sends, submissions
 * and replies only when these writes and all of the party's earlier ones are saved.
 *
 * @param batch to be passed to {@link Party#onSaved}, if there are writes
 * @param confirmations replies about what is saved already, which may leave at once
 * @param lastEvent the number of the latest event in these or earlier writes
 */
public record Effects(
    long batch,
    List<Write> writes,
    List<Send> sends,
    List<Submission> submissions,
    List<Answered> replies,
    List<Answered> confirmations,
    long lastEvent) {

  /**
   * A message for another party.
   *
   * @param early whether it rests on no unsaved write, and so may leave ahead of them
   */
  public record Send(int to, Message message, boolean early) {
    public Send(int to, Message message) {
      this(to, message, false);
    }
  }

  /** The one reply to the command that came with this ticket. */
  public record Answered(long ticket, Reply reply) {}
}
