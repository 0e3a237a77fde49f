package org.keelrow.keeper.admission;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.TomlFiles;

/**
 * A keeper's {@code offer.toml}: whom it admits by itself. With no such file it admits nobody.
 *
 * @param operator who runs it. Without one, all keepers on a host count as one operator's
 * @param places how many nodes with a quota it admits, if its disk has room for them
 * @param quotaMb what each of those may store
 * @param founders whether a node of a party in the genesis needs no place and has no quota
 * @param refuses the logs of the nodes that its owner has had it forget
 */
public record OfferSettings(
    @Nullable String operator,
    @JsonProperty(required = true) int places,
    @JsonProperty(value = "quota_mb", required = true) int quotaMb,
    boolean founders,
    List<Fingerprint> refuses) {
  public static final int MOST_PLACES = 1000;
  public static final OfferSettings DEFAULT = new OfferSettings(null, 100, 600, false, List.of());
  public static final OfferSettings NO_PLACES =
      new OfferSettings(null, 0, DEFAULT.quotaMb, false, List.of());

  /** Founders' keepers serve founders' nodes with no quota from the start. */
  public static final OfferSettings OF_A_FOUNDER =
      new OfferSettings(null, DEFAULT.places, DEFAULT.quotaMb, true, List.of());

  public OfferSettings {
    if (operator != null && !KeeperOffer.isOperator(operator)) {
      throw new IllegalArgumentException(
          "an operator is up to 40 letters, digits, dots or hyphens");
    }
    if (places < 0 || places > MOST_PLACES) {
      throw new IllegalArgumentException("places must be from 0 to " + MOST_PLACES);
    }
    if (quotaMb <= 0) {
      throw new IllegalArgumentException("quota_mb must be positive");
    }
    refuses = List.copyOf(refuses);
  }

  /** Null if the keeper in this folder has none. */
  public static @Nullable OfferSettings in(Path home) {
    return Files.exists(fileIn(home)) ? TomlFiles.read(fileIn(home), OfferSettings.class) : null;
  }

  public void writeIn(Path home) {
    if (in(home) instanceof OfferSettings before) {
      TomlFiles.change(fileIn(home), before, this);
    } else {
      TomlFiles.write(fileIn(home), this);
    }
  }

  public OfferSettings refusing(Fingerprint log) {
    return new OfferSettings(
        operator,
        places,
        quotaMb,
        founders,
        Stream.concat(refuses.stream(), Stream.of(log)).distinct().toList());
  }

  private static Path fileIn(Path home) {
    return home.resolve("offer.toml");
  }
}
