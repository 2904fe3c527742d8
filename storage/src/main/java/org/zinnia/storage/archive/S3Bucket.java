package org.zinnia.storage.archive;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * The address of an S3-compatible bucket. It holds no secret.
 *
 * @param prefix empty, or the start of each object's key with a final slash
 */
public record S3Bucket(
    URI endpoint, String name, String prefix, String region, Path credentialsFile) {
  private static final Pattern PATH_PATTERN =
      Pattern.compile("/([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])((?:/\\w[\\w.-]*){0,16})/?");

  /** An error does not quote {@code url}, which could contain a password by mistake. */
  public static S3Bucket parseUrl(String url, String region, Path credentialsFile) {
    InvalidDataException.require(
        region.matches("[\\w-]{1,64}"), "region \"%s\" is not a region's name", region);
    try {
      URI uri = new URI(url);
      Matcher path = PATH_PATTERN.matcher(String.valueOf(uri.getRawPath()));
      if (String.valueOf(uri.getScheme()).matches("https?")
          && uri.getHost() != null
          && uri.getPort() <= 0xffff
          && uri.getRawUserInfo() == null
          && uri.getRawQuery() == null
          && uri.getRawFragment() == null
          && path.matches()) {
        return new S3Bucket(
            new URI(uri.getScheme(), uri.getRawAuthority(), null, null, null),
            path.group(1),
            (path.group(2) + "/").substring(1),
            region,
            credentialsFile);
      }
    } catch (URISyntaxException _) {
      // Reported below.
    }
    throw new InvalidDataException(
        "the URL is not of the form https://HOST[:PORT]/BUCKET[/PREFIX], without credentials");
  }

  @Override
  public String toString() {
    return endpoint + "/" + name + "/" + prefix;
  }
}
