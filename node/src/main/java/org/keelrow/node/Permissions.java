package org.keelrow.node;

import java.util.HexFormat;
import java.util.Optional;
import org.keelrow.keeper.client.Consent;
import org.keelrow.keeper.client.LastSave;
import org.keelrow.net.OperatorsWord;
import org.keelrow.net.ProcessConfig;
import org.keelrow.node.store.HeldNote;

/** What an operator lets a starting node do, and the words in which a command says so. */
public final class Permissions {
  private static final String OFFER = "offer ";
  private static final String OFFER_OVER_THE_LEDGER = "outrank ";
  private static final String CONFIRM = "confirm ";

  /** How far a yes to a recovery has come. */
  public enum Answer {
    NOT_YET,
    CONNECTED,
    CONFIRMED,
    /** The node has opened its log. */
    NEEDLESS
  }

  private final FirstStart first;
  private final Runnable tryAgain;
  private final Consent consent;
  private boolean isOver;
  private volatile boolean outranksTheLedger;

  Permissions(FirstStart first, HeldNote note, Runnable tryAgain) {
    this.first = first;
    this.tryAgain = tryAgain;
    this.consent = new Consent(note::hold, System::nanoTime);
  }

  /**
   * As {@link Consent#offer}, to the process that runs with this config.
   *
   * @param isSuperseded whether the operator was shown that the ledger names a later recovery
   */
  public static Answer offer(ProcessConfig node, byte[] decision, boolean isSuperseded) {
    return tell(node, isSuperseded ? OFFER_OVER_THE_LEDGER : OFFER, decision);
  }

  public static Answer confirm(ProcessConfig node, byte[] decision) {
    return tell(node, CONFIRM, decision);
  }

  private static Answer tell(ProcessConfig node, String verb, byte[] decision) {
    Optional<String> answer = OperatorsWord.tell(node, verb + HexFormat.of().formatHex(decision));
    return answer.map(Answer::valueOf).orElse(Answer.NOT_YET);
  }

  /** Takes an {@link OperatorsWord}, and gives the answer. */
  public synchronized String hear(String word) {
    if (isOver) {
      return Answer.NEEDLESS.name();
    }
    if (word.equals(OperatorsWord.BEGIN)) {
      first.begin();
      return Answer.CONFIRMED.name();
    }
    LastSave decision =
        LastSave.decode(HexFormat.of().parseHex(word.substring(word.indexOf(' ') + 1)));
    if (!word.startsWith(CONFIRM)) {
      outranksTheLedger = word.startsWith(OFFER_OVER_THE_LEDGER);
    }
    Consent.Stage stage =
        word.startsWith(CONFIRM) ? consent.confirm(decision) : consent.offer(decision);
    tryAgain.run();
    return switch (stage) {
      case NONE, OFFERED -> Answer.NOT_YET.name();
      case CONNECTED -> Answer.CONNECTED.name();
      case CONFIRMED -> Answer.CONFIRMED.name();
    };
  }

  /** Whether the last yes also gave up a later recovery. */
  boolean outranksTheLedger() {
    return outranksTheLedger;
  }

  Consent consent() {
    return consent;
  }

  /** The log is open, so they are spent, and none is taken any more. */
  synchronized void end() {
    isOver = true;
    consent.end();
  }
}
