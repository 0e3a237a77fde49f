package org.keelrow.api.sheet;

import java.util.Collections;
import java.util.Map;

/**
 * The first line of a {@link Sheet}.
 *
 * @param columns the place of each name
 * @param named how many cells there are up to the last name
 * @param width how many there are in all
 */
record Header(Map<String, Integer> columns, int named, int width) {
  Header(Map<String, Integer> columns, int width) {
    this(columns, Collections.max(columns.values()) + 1, width);
  }
}
