package org.zinnia.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

class CredentialsFileTest {
  private static final String SECRET = "a\\b/c+d#=";
  private static final String EXPECTED =
      "aws_access_key_id = first\naws_secret_access_key=" + SECRET + " # comment\r\n";
  private static final String OTHER =
      "aws_access_key_id = other\naws_secret_access_key = hunter2\naws_session_token = hunter2\n";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        EXPECTED,
        "\uFEFF" + EXPECTED,
        "[only]\n" + EXPECTED,
        EXPECTED + "[reporting]\n" + OTHER,
        "[default]\n" + EXPECTED + "[reporting] ; comment\n" + OTHER,
        "[profile reporting]\n" + OTHER + "[ default ]\n; aws_session_token = x\n" + EXPECTED
      })
  void readsOnlyTheDefaultProfile(String text) throws IOException {
    assertThat(readCredentials(text)).isEqualTo(AwsBasicCredentials.create("first", SECRET));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        EXPECTED + OTHER,
        "[default]\n" + EXPECTED + "[default]\n" + OTHER,
        "[one]\n" + EXPECTED + "[two]\n" + OTHER,
        "[default]\naws_access_key_id = first\n[reporting]\n" + OTHER,
        "[default]\n[reporting]\n" + OTHER,
        EXPECTED + "[reporting\naws_session_token = hunter2\n"
      })
  void refusesAnAmbiguousFileWithoutQuotingIt(String text) {
    assertThatThrownBy(() -> readCredentials(text))
        .isInstanceOf(IOException.class)
        .hasMessageNotContaining("hunter2");
  }

  private AwsCredentials readCredentials(String text) throws IOException {
    return CredentialsFile.readCredentials(Files.writeString(directory.resolve("file"), text));
  }
}
