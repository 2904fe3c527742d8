package org.zinnia.storage.archive;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;

/**
 * Reads one identity from a file in the format of AWS: the default profile, or else the only one.
 * Lines before the first profile belong to the default one. No error quotes the file's content.
 */
final class CredentialsFile {
  private static final String DEFAULT_PROFILE = "default";
  private static final String KEY_ID = "aws_access_key_id";
  private static final String SECRET = "aws_secret_access_key";
  private static final String TOKEN = "aws_session_token";
  private static final Pattern COMMENT = Pattern.compile("(^|\\s)[#;].*");
  private static final Pattern PROFILE = Pattern.compile("\\[\\s*(?:profile\\s+)?(.*?)\\s*].*");
  private static final Pattern PROPERTY = Pattern.compile("(\\w+)\\s*[=:\\s]\\s*(.*)");

  private CredentialsFile() {}

  static AwsCredentials readCredentials(Path path) throws IOException {
    Map<String, Map<String, String>> profiles = readProfiles(path);
    if (profiles.size() > 1 && !profiles.containsKey(DEFAULT_PROFILE)) {
      throw new IOException(path + " has " + profiles.size() + " profiles, but none is [default]");
    }
    Map<String, String> values =
        profiles.getOrDefault(
            DEFAULT_PROFILE, profiles.values().stream().findFirst().orElse(Map.of()));
    String keyId = values.getOrDefault(KEY_ID, "");
    String secret = values.getOrDefault(SECRET, "");
    String token = values.getOrDefault(TOKEN, "");
    if (keyId.isEmpty() || secret.isEmpty()) {
      throw new IOException(
          path + " lacks " + KEY_ID + " or " + SECRET + " in its default profile");
    }
    return token.isEmpty()
        ? AwsBasicCredentials.create(keyId, secret)
        : AwsSessionCredentials.create(keyId, secret, token);
  }

  private static Map<String, Map<String, String>> readProfiles(Path path) throws IOException {
    Map<String, Map<String, String>> profiles = new HashMap<>();
    String profileName = DEFAULT_PROFILE;
    int lineNumber = 0;
    for (String rawLine : readText(path).lines().toList()) {
      lineNumber++;
      String line = COMMENT.matcher(rawLine).replaceFirst("").strip();
      Matcher profile = PROFILE.matcher(line);
      Matcher property = PROPERTY.matcher(line);
      if (profile.matches()) {
        profileName = profile.group(1);
        profiles.putIfAbsent(profileName, new HashMap<>());
      } else if (line.startsWith("[")) {
        throw new IOException(path + " has a malformed profile name in line " + lineNumber);
      } else if (property.matches()) {
        String name = property.group(1).toLowerCase(Locale.ROOT);
        boolean isCredential = name.equals(KEY_ID) || name.equals(SECRET) || name.equals(TOKEN);
        if (isCredential
            && profiles
                    .computeIfAbsent(profileName, _ -> new HashMap<>())
                    .put(name, property.group(2))
                != null) {
          throw new IOException(
              path + " sets " + name + " of one profile again in line " + lineNumber);
        }
      }
    }
    return profiles;
  }

  private static String readText(Path path) throws IOException {
    try {
      return new String(Files.readAllBytes(path), StandardCharsets.UTF_8).replace("\uFEFF", "");
    } catch (IOException exception) {
      throw new IOException(
          "cannot read the credentials file %s: %s"
              .formatted(path, exception.getClass().getSimpleName()));
    }
  }
}
