package org.keelrow.rules;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;

/** Parses a contract's parameters only when they differ from the last. One thread uses it. */
final class ParsedOnce<T> implements Function<Blob, T> {
  private final Function<Blob, T> parser;
  private @Nullable Blob last;
  private @Nullable T parsed;

  ParsedOnce(Function<Blob, T> parser) {
    this.parser = parser;
  }

  @Override
  public T apply(Blob params) {
    if (parsed == null || !params.equals(last)) {
      parsed = parser.apply(params);
      last = params;
    }
    return parsed;
  }
}
