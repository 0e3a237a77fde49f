package org.keelrow.net;

import com.fasterxml.jackson.annotation.JsonProperty;

/** Where a process listens, and the identity that must answer there. */
public record Endpoint(
    @JsonProperty(required = true) Address address,
    @JsonProperty(required = true) Fingerprint fingerprint) {
  @Override
  public String toString() {
    return fingerprint.brief() + "@" + address;
  }
}
