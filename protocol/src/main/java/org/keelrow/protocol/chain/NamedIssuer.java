package org.keelrow.protocol.chain;

import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

/** An {@link Issuer} as an operator names it. */
public record NamedIssuer(String name, int threshold, List<String> signers) implements Writable {
  private static final int MAX_NAME = 100;
  private static final String NAME = "[!-~&&[^=:,]]{1," + MAX_NAME + "}";
  private static final Pattern FORM =
      Pattern.compile("(%1$s)=(?:retired|([0-9]{1,2}):(%1$s(?:,%1$s){0,15}))".formatted(NAME));

  /** Reads {@code bank=2:ann,bob,cy} or {@code bank=retired}. */
  public static NamedIssuer parse(String text) {
    Matcher parts = FORM.matcher(text);
    Malformed.unless(
        parts.matches(),
        "an issuer is written as NAME=M:SIGNER,SIGNER,... with at most 16 signers, or as NAME=retired");
    return parts.group(2) == null
        ? new NamedIssuer(parts.group(1), 0, List.of())
        : new NamedIssuer(
            parts.group(1), Integer.parseInt(parts.group(2)), List.of(parts.group(3).split(",")));
  }

  public static NamedIssuer read(In in) {
    return new NamedIssuer(
        in.text(MAX_NAME), in.id(), in.list(Issuer.MAX_SIGNERS, each -> each.text(MAX_NAME)));
  }

  /** The edition with these issuers too, given each name's account. */
  public static Edition addTo(
      Edition edition, List<NamedIssuer> named, Function<String, @Nullable Integer> accounts) {
    Function<String, Integer> known =
        name -> {
          Integer account = accounts.apply(name);
          if (account == null) {
            throw Refusal.NOT_FOUND.because("no party is called '" + name + "'");
          }
          return account;
        };
    Edition next =
        Refused.ifMalformed(
            () -> edition.naming(named.stream().map(one -> one.resolve(known, edition)).toList()));
    Refusal.INVALID.unless(
        next.issuers().size() <= Issuer.MAX_COUNT, "a ledger has at most 32 issuers");
    return next;
  }

  private Issuer resolve(Function<String, Integer> accounts, Edition before) {
    int account = accounts.apply(name);
    Refusal.NOT_FOUND.unless(
        !signers.isEmpty() || before.issuers().stream().anyMatch(old -> old.account() == account),
        name + " is not an issuer");
    return new Issuer(account, threshold, signers.stream().map(accounts).toList());
  }

  @Override
  public void write(Out out) {
    out.text(name).count(threshold).count(signers.size());
    signers.forEach(out::text);
  }
}
