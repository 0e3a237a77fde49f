package org.keelrow.node.api.common;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.PartyRef;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Status;

/** Parties as clients name them. A name starts with a letter, so a number is an account's id. */
public record Names(Directory directory) {
  public @Nullable Integer find(String party) {
    Integer named = directory.accountNamed(party);
    if (named != null || !isNumber(party)) {
      return named;
    }
    int id = Integer.parseInt(party);
    return directory.listing(id) == null ? null : id;
  }

  public int account(String field, String party) {
    if (party.isEmpty()) {
      throw ApiError.invalid(field + " is required");
    }
    Integer account = find(party);
    if (account == null) {
      throw new ApiError(ErrorCode.NOT_FOUND, field + ": no party is " + Inputs.quoted(party));
    }
    return account;
  }

  /** For a filter, which is off when empty. */
  public @Nullable Integer optional(String field, String party) {
    return party.isEmpty() ? null : account(field, party);
  }

  public List<Integer> accounts(String field, List<String> parties) {
    return parties.stream().map(party -> account(field, party)).toList();
  }

  public String nameOf(int account) {
    Status.Listing listing = directory.listing(account);
    return listing == null ? Integer.toString(account) : listing.profile().name();
  }

  public PartyRef ref(int account) {
    return PartyRef.newBuilder().setId(account).setName(nameOf(account)).build();
  }

  private static boolean isNumber(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) < '0' || text.charAt(i) > '9') {
        return false;
      }
    }
    return !text.isEmpty() && text.length() <= 9;
  }
}
