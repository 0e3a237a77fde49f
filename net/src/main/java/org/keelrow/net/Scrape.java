package org.keelrow.net;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.Collector;

/** The figures of one Prometheus scrape. A name such as {@code a.b} becomes {@code keelrow_a_b}. */
public final class Scrape {
  public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  /** Adds a figure that can go down. {@code labels} are pairs of a name and a value. */
  public void gauge(String name, String help, Number value, String... labels) {
    Gauge.builder("keelrow." + name, () -> value).description(help).tags(labels).register(registry);
  }

  /** Adds a total since the start of the process. */
  public void counter(String name, String help, Number value, String... labels) {
    FunctionCounter.builder("keelrow." + name, registry, _ -> value.doubleValue())
        .description(help)
        .tags(labels)
        .register(registry);
  }

  /** Adds times since the start of the process. */
  public void histogram(String name, String help, Timings timings) {
    var snapshot = timings.snapshot("keelrow_" + name.replace('.', '_'), help);
    Collector collector = () -> snapshot;
    registry.getPrometheusRegistry().register(collector);
  }

  public String text() {
    return registry.scrape();
  }
}
