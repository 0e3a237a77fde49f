package org.keelrow.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TomlTextTest {
  private static final String NEW = "ledger = [9]\n";

  @Test
  void aValueOfSeveralLinesIsReplacedWhereItStood() {
    assertThat(
            TomlText.with("a = 1 # one\n\"ledger\" = [\n  1, # ]\n  [2],\n]\nb = 2", "ledger", NEW))
        .isEqualTo("a = 1 # one\n" + NEW + "b = 2\n");
  }

  @Test
  void tablesGiveWayToALineAboveAllOtherTables() {
    String text =
        """
        a = 1

        # The API.
        [node]
        ledger = 'not the same key'
        [[ledger]]
        x = 1
        [[ ledger . more ]]
        x = 2
        [other]
        x = 3
        """;
    assertThat(TomlText.with(text, "ledger", NEW))
        .isEqualTo(
            """
            a = 1
            ledger = [9]

            # The API.
            [node]
            ledger = 'not the same key'
            [other]
            x = 3
            """);
  }

  @Test
  void textThatLooksLikeTheKeyStays() {
    String text = "name = '''\r\nledger = 1\r\n[ledger]\r\n'''\r\n";
    assertThat(TomlText.with(text, "ledger", NEW)).isEqualTo(text + NEW);
  }
}
