package org.keelrow.protocol.party.contract;

import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.doc.Side;

/** Names a step: each end chooses the ids of its own. */
record StepId(Side by, long id) {
  static StepId of(Step step) {
    return new StepId(step.by(), step.id());
  }
}
