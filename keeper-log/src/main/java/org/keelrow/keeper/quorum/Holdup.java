package org.keelrow.keeper.quorum;

import org.keelrow.net.Endpoint;

/** A peer that keeps a keeper from becoming current. It may be away, or lying. */
public record Holdup(Endpoint peer, Reason reason) {
  public enum Reason {
    /** It has not answered, or only with an epoch that the node never signed. */
    SILENT,
    /** It says that it has a longer log, which this keeper has not got from it. */
    CLAIMS_MORE,
    /** It has lost its files too. */
    BLANK
  }
}
