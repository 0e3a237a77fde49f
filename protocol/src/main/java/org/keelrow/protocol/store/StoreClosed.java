package org.keelrow.protocol.store;

/** A read came after its node had closed the store. Nothing is wrong with the records. */
public final class StoreClosed extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public StoreClosed() {
    super("the node has stopped");
  }
}
