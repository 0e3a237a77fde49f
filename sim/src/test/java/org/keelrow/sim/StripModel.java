package org.keelrow.sim;

import java.util.Optional;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.rules.StripState;
import org.keelrow.rules.StripTerms;

/** A strip, or a single forward, with each month priced by its {@link ForwardModel}. */
record StripModel(World world, StripTerms terms) {
  /** Empty for another kind of contract, and for terms that a cheat has garbled. */
  static Optional<StripTerms> termsOf(ContractTerms terms) {
    try {
      return Optional.of(StripTerms.of(terms.params()))
          .filter(strip -> strip.rules().equals(terms.rules()));
    } catch (Malformed | Refused _) {
      return Optional.empty();
    }
  }

  long gain(Blob state) {
    return StripState.of(state)
        .gainAt(
            terms,
            month ->
                new ForwardModel(world, month.terms())
                    .price()
                    .orElse(month.terms().waits() == null ? month.mark() : month.terms().price()));
  }

  long maturity() {
    return terms.months().stream()
        .mapToLong(month -> new ForwardModel(world, month).maturity())
        .max()
        .orElseThrow();
  }
}
