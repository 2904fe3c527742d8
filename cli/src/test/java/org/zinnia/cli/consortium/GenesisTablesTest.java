package org.zinnia.cli.consortium;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.cli.csv.DelimiterConverter;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;

class GenesisTablesTest {
  private static final String HEADER =
      "bic,index,currency,balance_minor_units,count,credit_limit_minor_units,comment\n";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"2,500,000", "2,500,750", "2,050,", "0,1,000"})
  void refusesANumberWhoseGroupsFillTheOptionalColumns(String cells) {
    assertThatThrownBy(() -> readAccounts("BANKDEFF,0,EUR," + cells + ",", "UTF-8", ","))
        .hasMessageContainingAll("row 2", "grouped number");
  }

  @Test
  void refusesQuotationMarksThatEncloseRows() {
    assertThatThrownBy(
            () ->
                readAccounts("BANKDEFF,0,EUR,1,,,\"main\nBANKDEFF,1,EUR,2,,,other\"", "UTF-8", ","))
        .hasMessageContainingAll("row 2", "quotation mark");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "windows-1252", "UTF-16"})
  void ignoresTheTextOfAComment(String charset) throws IOException {
    for (String delimiter : List.of(",", ";", "tab")) {
      assertThat(
              readAccounts(
                  "BANKDEFF,0,EUR,100,500,,\"Eröffnung,\nzweite Zeile\"", charset, delimiter))
          .singleElement()
          .extracting(Genesis.AccountRange::balance, Genesis.AccountRange::count)
          .containsExactly(100L, 500);
    }
  }

  private List<Genesis.AccountRange> readAccounts(String rows, String charset, String delimiterName)
      throws IOException {
    char delimiter = new DelimiterConverter().convert(delimiterName);
    var key = PublicKey.fromHex("00".repeat(32));
    var member = new Member("Bank", "BANKDEFF", key, new ReplicaIdentity(key, key, "", ""));
    return new GenesisTables(List.of(member), null)
        .readAccounts(
            Files.writeString(
                directory.resolve("accounts.csv"),
                (HEADER + rows).replace(',', delimiter),
                Charset.forName(charset)));
  }
}
