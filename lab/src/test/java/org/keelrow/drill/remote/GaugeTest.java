package org.keelrow.drill.remote;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.keelrow.drill.remote.Gauge.Total;
import org.keelrow.net.Consumption;

class GaugeTest {
  @Test
  void addsUpAcrossARestartAndBetweenReadings() {
    Gauge gauge = new Gauge();
    gauge.add(100, new Consumption(true, 7, 5000, 900, 10, 100));
    gauge.add(200, new Consumption(true, 7, 5400, 1000, 60, 200));
    gauge.add(300, new Consumption(true, 8, 250, 1030, 70, 300));

    assertThat(gauge.between(150, 200, Total::cpuMs)).isEqualTo(200);
    assertThat(gauge.between(0, 400, Total::cpuMs)).isEqualTo(650);
    assertThat(gauge.between(0, 400, Total::diskBytes)).isEqualTo(130);
    assertThat(gauge.between(200, 300, Total::busyTicks)).isEqualTo(10);
  }
}
