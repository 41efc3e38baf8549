package io.tidemark.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.net.http.HttpCaller;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AddressTest {
  @ParameterizedTest
  @CsvSource({
    "http://ads_origin:7402, http://ads_origin:7402",
    "ads_origin, http://ads_origin:80",
    "http://ann@origin-1:7402/, http://origin-1:7402",
    "http://[fd00::5], http://[fd00::5]:80",
    "[fd00::5]:9, http://[fd00::5]:9"
  })
  void aServersUrlKeepsItsHostAndPort(String given, String called) {
    assertThat(HttpCaller.serverUrl(given, false)).hasToString(called);
  }

  @ParameterizedTest
  @CsvSource({
    "pod-1, pod-1:7420",
    "10.0.0.5:9, 10.0.0.5:9",
    "fd00:10:244::a, [fd00:10:244::a]:7420",
    "fd00:10:244::5, [fd00:10:244::5]:7420",
    "::ffff:10.0.0.5, [::ffff:10.0.0.5]:7420",
    "[fd00::5], [fd00::5]:7420",
    "[fd00::5]:9, [fd00::5]:9"
  })
  void advertisesAHostWithItsOwnPortOrTheBoundOne(String given, String told) throws Exception {
    assertThat(new Address("127.0.0.1", 7420).advertised(given)).hasToString(told);
  }
}
