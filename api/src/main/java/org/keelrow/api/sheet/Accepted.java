package org.keelrow.api.sheet;

import java.util.Set;

/**
 * The text in a file that its owner has read and found harmless. It does not change what a known
 * word says in a known column, such as a status or a currency.
 *
 * @param lines a row's number stands for its remarks, and a title's or caption's for that and all
 *     the captions above it, as far as the rows under it go
 * @param columns by their headings
 * @param words each is a heading, an equals sign, and a cell that the reader does not know there,
 *     or * for all of those
 */
public record Accepted(Set<Long> lines, Set<String> columns, Set<String> words) {
  public static final Accepted NOTHING = new Accepted(Set.of(), Set.of(), Set.of());
}
