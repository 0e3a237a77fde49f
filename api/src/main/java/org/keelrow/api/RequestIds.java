package org.keelrow.api;

import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Request ids that say when they were made, so that a repeat knows its age even in a new process.
 */
public final class RequestIds {
  private static final Pattern DATED = Pattern.compile("t(\\d{13})-[0-9a-f-]{36}.*");

  private RequestIds() {}

  public static String next() {
    return "t" + System.currentTimeMillis() + "-" + UUID.randomUUID();
  }

  /** By this machine's clock; 0 for an id that was made otherwise. */
  static long ageMs(String id) {
    Matcher dated = DATED.matcher(id);
    return dated.matches()
        ? Math.max(0, System.currentTimeMillis() - Long.parseLong(dated.group(1)))
        : 0;
  }
}
