package org.keelrow.node.api;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.cors.CorsService;
import java.time.Duration;
import org.keelrow.net.ProcessConfig;
import org.keelrow.node.Host;

/** Lets a console talk to its own node and to that node's other copy, and to nothing else. */
record ConsoleOrigins(Host host) {
  private static final String POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  /** For the console's files. */
  HttpService withPolicy(HttpService files) {
    return files.decorate(
        (next, context, request) -> {
          context.setAdditionalResponseHeader(
              HttpHeaderNames.CONTENT_SECURITY_POLICY,
              POLICY + NodeReport.standbyApi(host).map("; connect-src 'self' "::concat).orElse(""));
          return next.serve(context, request);
        });
  }

  /** For everything that the other copy's console calls. */
  HttpService admitting(HttpService api) {
    return CorsService.builder(
            origin ->
                host.otherCopy() instanceof ProcessConfig.OtherCopy other
                    && origin.equals(other.api()))
        .allowRequestMethods(HttpMethod.GET, HttpMethod.POST)
        .allowRequestHeaders(HttpHeaderNames.AUTHORIZATION, HttpHeaderNames.CONTENT_TYPE)
        .maxAge(Duration.ofMinutes(10))
        .build(api);
  }
}
