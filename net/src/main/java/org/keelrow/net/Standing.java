package org.keelrow.net;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * What a running copy of a node is, in its own words. Its {@link Problem}s say only what is wrong,
 * so no role follows from their absence.
 *
 * @param epoch its own while it serves, the latest that it has heard of while it stands by, and
 *     otherwise 0
 * @param identity the one that it runs under, which its files may no longer hold
 * @param keepers those that hold its log. It is empty unless it serves, and while it changes them.
 */
public record Standing(Duty duty, long epoch, Fingerprint identity, List<Fingerprint> keepers) {
  public enum Duty {
    /** It writes its log, at a quorum of its keepers. */
    @JsonProperty("serving")
    SERVING,
    /** It is another copy's turn, whether or not this one is ready to take over. */
    @JsonProperty("standby")
    STANDBY,
    /** It starts, stops or has no quorum. */
    @JsonProperty("none")
    NONE
  }
}
