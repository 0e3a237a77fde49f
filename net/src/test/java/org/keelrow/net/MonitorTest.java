package org.keelrow.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class MonitorTest {
  private volatile @Nullable String waitingFor = "its peers";

  @Test
  void itServesHealthReadinessAndMetrics() throws Exception {
    try (HttpClient http = HttpClient.newHttpClient();
        Monitor monitor =
            Monitor.start(
                Address.loopback(0),
                () -> waitingFor,
                scrape -> scrape.counter("syncs", "Syncs", 7, "node", "a\"b"))) {
      assertThat(get(http, monitor, "/health")).isEqualTo("200 up\n");
      assertThat(get(http, monitor, "/ready")).isEqualTo("503 waits for its peers\n");
      assertThat(get(http, monitor, "/metrics"))
          .contains("keelrow_ready 0.0", "keelrow_syncs_total{node=\"a\\\"b\"} 7.0");
      waitingFor = null;
      assertThat(get(http, monitor, "/ready")).isEqualTo("200 ready\n");
      assertThat(get(http, monitor, "/other")).startsWith("404");
    }
  }

  private static String get(HttpClient http, Monitor monitor, String path) throws Exception {
    URI uri = URI.create("http://" + Address.loopback(monitor.port()) + path);
    var response = http.send(HttpRequest.newBuilder(uri).build(), BodyHandlers.ofString());
    return response.statusCode() + " " + response.body();
  }
}
