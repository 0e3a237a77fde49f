package org.keelrow.keeper.quorum;

import org.keelrow.protocol.codec.Blob;

/**
 * An epoch below which a keeper takes nothing.
 *
 * @param proof shows anyone that the node chose this epoch, so that no keeper can make one up
 */
public record Promise(long epoch, Blob proof) {
  public static final Promise NONE = unproven(0);

  /** Only an epoch from before sealing is believed in this form. */
  public static Promise unproven(long epoch) {
    return new Promise(epoch, Blob.EMPTY);
  }
}
