package org.keelrow.protocol.party.contract;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.HubPrice;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.core.Heights;
import org.keelrow.protocol.party.core.Stored;

/** The first end's search for a contract's next path, and the price that it has accepted. */
final class Routing extends Stored.Part {
  private boolean stays;
  private @Nullable Hash candidate;
  private List<Integer> declinedBy;
  private int attempts;
  private @Nullable HubPrice price;
  private OptionalLong pricedAt;

  Routing(
      boolean stays,
      @Nullable Hash candidate,
      List<Integer> declinedBy,
      int attempts,
      @Nullable HubPrice price,
      OptionalLong pricedAt) {
    this.stays = stays;
    this.candidate = candidate;
    this.declinedBy = List.copyOf(declinedBy);
    this.attempts = attempts;
    this.price = price;
    this.pricedAt = pricedAt;
  }

  /** Whether it takes a hand-off rather than a re-route when a hub declines. */
  boolean stays() {
    return stays;
  }

  /** The lease that is being armed for the move under way. */
  @Nullable Hash candidate() {
    return candidate;
  }

  /** The hubs that the move is to get away from. */
  List<Integer> declinedBy() {
    return declinedBy;
  }

  int attempts() {
    return attempts;
  }

  /** Null until an open has found a path, and in a record from 0.4.0 until it next needs one. */
  @Nullable HubPrice price() {
    return price;
  }

  /** For an open that could not be priced when its owner asked for it, that height. */
  OptionalLong pricedAt() {
    return pricedAt;
  }

  void attempt(Hash lease) {
    candidate = lease;
    attempts++;
    changed();
  }

  /** The try still counts. */
  void dropCandidate() {
    candidate = null;
    save();
  }

  void avoid(int hub) {
    declinedBy = Stream.concat(declinedBy.stream(), Stream.of(hub)).toList();
    save();
  }

  /** The move has ended, whether or not it was made. */
  void finish() {
    candidate = null;
    attempts = 0;
    declinedBy = List.of();
    save();
  }

  void setPrice(HubPrice next) {
    price = next;
    save();
  }

  void setStays(boolean next) {
    stays = next;
    save();
  }

  void acceptRatesOf(long height) {
    pricedAt = Heights.of(height);
    save();
  }
}
