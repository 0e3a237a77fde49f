package org.keelrow.deploy;

import java.text.Normalizer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.IssuerOrder;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.rules.Labels;

/** What is known of a treasury's payments. The ledger counts them, so it knows what it lacks. */
final class PaymentHistory {
  private static final Pattern SPACES_AND_MARKS = Pattern.compile("[\\p{Z}\\p{Cc}\\p{Cf}\\p{M}]");
  private static final Pattern DASHES = Pattern.compile("[\\p{Pd}\\u2212]");

  /** Unicode does not take a letter with a stroke apart, but its name tells the plain one. */
  private static final Pattern LATIN_NAME =
      Pattern.compile("LATIN \\w+ (?:LETTER|LIGATURE) ([A-Z]{1,2})(?: WITH .*)?");

  private static final Map<Integer, String> SPELT_OUT = Map.of(0xD0, "D", 0xDE, "TH", 0x1E9E, "SS");

  private final long count;
  private final Map<Long, Item.Transfer> bySequence = new TreeMap<>();

  /**
   * @param count how many the ledger has taken
   * @param remembered those that the ledger showed to earlier runs
   * @param shown those that it shows now
   */
  PaymentHistory(long count, List<Item.Transfer> remembered, List<Item.Transfer> shown) {
    this.count = count;
    Stream.concat(remembered.stream(), shown.stream())
        .filter(one -> one.sequence() < count)
        .forEach(one -> bySequence.put(one.sequence(), one));
  }

  /** Oldest first. */
  Collection<Item.Transfer> known() {
    return bySequence.values();
  }

  boolean knows(long sequence) {
    return bySequence.containsKey(sequence);
  }

  /** Whether this is known to be paid, under any sequence number. */
  boolean has(Item.Transfer wanted) {
    return known().stream()
        .anyMatch(
            one ->
                one.to() == wanted.to()
                    && one.amount() == wanted.amount()
                    && Labels.match(one.reference(), wanted.reference()));
  }

  /**
   * Refuses a reference that has been paid, or may have been.
   *
   * @param confirmed whether the custodians vouch that no unknown payment had it
   */
  void requireUnused(String reference, boolean confirmed) {
    for (Item.Transfer one : known()) {
      if (areAlike(one.reference(), reference)) {
        throw new DeployException(
            "An earlier payment has the reference '%s'. Give each its own, which differs by more than case, spaces and accents."
                .formatted(one.reference()));
      }
    }
    if (bySequence.size() < count && !confirmed) {
      throw new DeployException(
          """
          Nothing was signed, since this reference may have been paid. The ledger's archive lacks %d of the treasury's %d payments, \
          and this copy has no record of them.
          Pay from the copy that made them, or check with the payee and add --confirm."""
              .formatted(count - bySequence.size(), count));
    }
  }

  /** Custodians retype a reference, and this only ever refuses one, so it is coarse. */
  static boolean areAlike(String one, String other) {
    return Labels.match(plain(one), plain(other));
  }

  private static String plain(String reference) {
    String apart = Normalizer.normalize(reference, Normalizer.Form.NFKD);
    String letters = SPACES_AND_MARKS.matcher(apart).replaceAll("");
    return IssuerOrder.plain(DASHES.matcher(letters).replaceAll("-"))
        .codePoints()
        .mapToObj(PaymentHistory::asTyped)
        .collect(Collectors.joining());
  }

  private static String asTyped(int capital) {
    Matcher name = LATIN_NAME.matcher(Objects.toString(Character.getName(capital)));
    return name.matches()
        ? name.group(1)
        : SPELT_OUT.getOrDefault(capital, Character.toString(capital));
  }
}
