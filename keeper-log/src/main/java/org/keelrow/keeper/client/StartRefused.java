package org.keelrow.keeper.client;

/** A log cannot be opened without a risk to saved records. The message tells an operator why. */
public final class StartRefused extends IllegalStateException {
  private static final long serialVersionUID = 1;

  StartRefused(String whyAndWhatToDo) {
    super(whyAndWhatToDo);
  }
}
