package org.keelrow.api.sheet;

import java.util.Set;

/**
 * The text in a file that its owner has read and found harmless, so that it raises no doubt. It
 * does not change what a status, a currency or another known column says.
 *
 * @param lines a row's number stands for its remarks, and a title's or caption's for that and all
 *     the captions above it, as far as the rows under it go
 * @param columns by their headings
 */
public record Accepted(Set<Long> lines, Set<String> columns) {
  public static final Accepted NOTHING = new Accepted(Set.of(), Set.of());
}
