package org.keelrow.protocol.rules;

import java.text.Normalizer;
import java.text.Normalizer.Form;
import java.util.List;
import java.util.stream.Stream;

/**
 * A trade id or a reference is the same whether an accent is part of its letter or follows it.
 * Nothing that is signed or paid may depend on this, since Unicode's tables grow.
 */
public final class Labels {
  private Labels() {}

  /** The same text for all labels that match. */
  public static String key(String label) {
    return Normalizer.normalize(label, Form.NFC);
  }

  public static boolean match(String one, String other) {
    return key(one).equals(key(other));
  }

  /** Where to look for what was saved under a matching label. */
  public static List<String> spellings(String label) {
    return Stream.of(label, key(label), Normalizer.normalize(label, Form.NFD)).distinct().toList();
  }

  /** As it was written, unless it mixes both ways, so that {@link #spellings} always has it. */
  public static String toSave(String label) {
    return Normalizer.isNormalized(label, Form.NFD) ? label : key(label);
  }
}
