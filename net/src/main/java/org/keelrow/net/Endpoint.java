package org.keelrow.net;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * Where a process listens, and the identity that must answer there.
 *
 * @param address where it is dialled
 * @param fingerprint the SHA-256 of its certificate, as 64 hex digits
 */
public record Endpoint(
    @JsonProperty(required = true) Address address,
    @JsonProperty(required = true) Fingerprint fingerprint) {
  @Override
  public String toString() {
    return fingerprint.brief() + "@" + address;
  }
}
