package org.keelrow.api;

import java.util.OptionalLong;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.keelrow.api.v1.Request;

/**
 * Request ids that say when they were made, so that a repeat knows its age even in a new process.
 */
public final class RequestIds {
  /** The longest id that a node takes, in UTF-8. */
  public static final int MAX_BYTES = 100;

  private static final Pattern DATED = Pattern.compile("t(\\d{13})-[0-9a-f-]{36}.*");

  private RequestIds() {}

  public static String next() {
    return "t" + System.currentTimeMillis() + "-" + UUID.randomUUID();
  }

  /**
   * Gives a request at least the age that its id tells, by this machine's clock. An id that was
   * made otherwise may have been sent at any time before, so its request stays as it is.
   */
  static Request aged(Request request) {
    OptionalLong ageMs = ageMs(request.getRequestId());
    return ageMs.isEmpty()
        ? request
        : request.toBuilder().setAgeMs(Math.max(request.getAgeMs(), ageMs.getAsLong())).build();
  }

  /** How long ago an id was made, by this machine's clock, if {@link #next} made it. */
  public static OptionalLong ageMs(String id) {
    Matcher dated = DATED.matcher(id);
    return dated.matches()
        ? OptionalLong.of(System.currentTimeMillis() - Long.parseLong(dated.group(1)))
        : OptionalLong.empty();
  }
}
