package org.zinnia.cli.http;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;

/** The tokens of RFC 6750 that the gateway accepts. There are several during a rotation. */
record BearerTokens(List<byte[]> tokens) {
  private static final String SCHEME = "Bearer ";

  /** Reads one token from each line that is not blank. */
  static BearerTokens readFile(Path file, int minimumLength) throws IOException {
    List<String> lines =
        Files.readAllLines(file, StandardCharsets.ISO_8859_1).stream()
            .map(String::strip)
            .filter(line -> !line.isEmpty())
            .toList();
    if (lines.isEmpty()
        || !lines.stream()
            .allMatch(line -> line.matches("[!-~]+") && line.length() >= minimumLength)) {
      throw new CommandException(
          ExitCodes.USAGE,
          "--token-file %s must have one token on each line, of at least %d printable ASCII characters without spaces; create it with 'openssl rand -hex 32'"
              .formatted(file, minimumLength));
    }
    return new BearerTokens(
        lines.stream().map(line -> line.getBytes(StandardCharsets.ISO_8859_1)).toList());
  }

  /** Throws 401 unless {@code header}, the value of Authorization, has one of the tokens. */
  void checkHeader(@Nullable String header) {
    if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw createRefusal("the header 'Authorization: Bearer TOKEN' is missing");
    }
    byte[] presented =
        header.substring(SCHEME.length()).strip().getBytes(StandardCharsets.ISO_8859_1);
    if (tokens.stream().noneMatch(token -> MessageDigest.isEqual(presented, token))) {
      throw createRefusal("the bearer token is not in the gateway's --token-file");
    }
  }

  private static ProblemException createRefusal(String detail) {
    return new ProblemException(401, detail, Map.of("WWW-Authenticate", "Bearer"));
  }
}
