package org.keelrow.protocol.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;

/** A node drops new mail beyond a sender's share, and never that of the class FUNDING. */
class MailClassTest {
  private static final ContractTerms TERMS = new ContractTerms(0, 1, "any", Blob.EMPTY, Hash.ZERO);
  private static final Step MARK = step(1, Step.Kind.APPLY);

  @Test
  void aNodesOwnStepsAreNotClassedWithMarks() {
    assertThat(ofAsk(step(Step.MARGIN_TAG, Step.Kind.MOVE))).isEqualTo(MailClass.FUNDING);
    assertThat(ofDraft(MARK, step(Step.MARGIN_TAG, Step.Kind.APPLY))).isEqualTo(MailClass.FUNDING);
    assertThat(ofDraft(MARK)).isEqualTo(MailClass.NEW);
  }

  @Test
  void norIsAnyMoveWhoseLeaseIsArmed() {
    assertThat(ofAsk(step(1, Step.Kind.MOVE))).isEqualTo(MailClass.NEW);
    assertThat(ofDraft(step(1, Step.Kind.MOVE))).isEqualTo(MailClass.FUNDING);
  }

  private static MailClass ofAsk(Step step) {
    Ask ask = new Ask(step, Route.ANY, 1, Ask.Stage.SENT);
    return MailClass.of(new ContractMessage.Request(TERMS, "", ask));
  }

  private static MailClass ofDraft(Step... steps) {
    return MailClass.of(
        new ContractMessage.Draft(ContractVersion.initial(Hash.ZERO), List.of(steps)));
  }

  private static Step step(long id, Step.Kind kind) {
    return new Step(Side.FIRST, id, kind, Blob.EMPTY, 0, Hash.ZERO);
  }
}
