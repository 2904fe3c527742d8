package org.zinnia.cli.http;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;

/** Selects the route of a request from its header, before the body is read. */
final class Router {
  private static final Splitter PATH_SPLITTER = Splitter.on('/');
  private static final CharMatcher URI_CHARACTERS =
      CharMatcher.inRange('!', '~').and(CharMatcher.isNot('#'));

  /** The start of a target in absolute form, by RFC 9112, 3.2.2. */
  private static final Pattern SCHEME_AND_AUTHORITY = Pattern.compile("^(?i)https?://[^/?]*");

  record Match(Route route, String pathParameter, Map<String, String> query) {}

  private record Entry(Route route, List<String> segments) {
    /** Returns the undecoded parameter, or null if the path is another. */
    @Nullable String matchPath(List<String> actualSegments) {
      if (actualSegments.size() != segments.size()) {
        return null;
      }
      String parameter = "";
      for (int index = 0; index < segments.size(); index++) {
        if (segments.get(index).startsWith("{")) {
          parameter = actualSegments.get(index);
        } else if (!segments.get(index).equals(actualSegments.get(index))) {
          return null;
        }
      }
      return parameter;
    }
  }

  private final List<Entry> entries;
  private final BearerTokens tokens;

  Router(List<Route> routes, BearerTokens tokens) {
    entries =
        routes.stream()
            .map(route -> new Entry(route, PATH_SPLITTER.splitToList(route.path())))
            .toList();
    this.tokens = tokens;
  }

  /** Throws {@link ProblemException} or {@link InvalidDataException} to refuse the request. */
  Match matchRequest(HttpRequest request) {
    InvalidDataException.require(
        URI_CHARACTERS.matchesAllOf(request.uri()),
        "the URI has a character that must be percent-encoded");
    // A plus sign is literal, as in the offset of created_at. No parameter has a space.
    QueryStringDecoder uri =
        QueryStringDecoder.builder()
            .semicolonIsNormalChar(true)
            .htmlQueryDecoding(false)
            .build(SCHEME_AND_AUTHORITY.matcher(request.uri()).replaceFirst(""));
    List<String> segments = PATH_SPLITTER.splitToList(uri.rawPath());
    List<String> allowedMethods = new ArrayList<>();
    for (Entry entry : entries) {
      String parameter = entry.matchPath(segments);
      if (parameter != null && entry.route.listMethods().contains(request.method().name())) {
        if (entry.route.requiresToken()) {
          tokens.checkHeader(request.headers().get(HttpHeaderNames.AUTHORIZATION));
        }
        return decodeParameters(entry.route, parameter, uri);
      } else if (parameter != null) {
        allowedMethods.addAll(entry.route.listMethods());
      }
    }
    throw allowedMethods.isEmpty()
        ? new ProblemException(
            404,
            "no route has the path %s; write a slash in a key as %%2F".formatted(uri.rawPath()))
        : new ProblemException(
            405,
            "method %s is not one of %s".formatted(request.method(), allowedMethods),
            Map.of("Allow", String.join(", ", allowedMethods)));
  }

  private static Match decodeParameters(Route route, String pathParameter, QueryStringDecoder uri) {
    try {
      Map<String, String> query = new HashMap<>();
      uri.parameters()
          .forEach(
              (name, values) -> {
                InvalidDataException.require(
                    route.parameters().contains(name),
                    "unknown parameter \"%s\"; the parameters are %s",
                    name,
                    route.parameters());
                InvalidDataException.require(
                    values.size() == 1, "parameter %s appears twice", name);
                query.put(name, values.getFirst());
              });
      return new Match(route, new QueryStringDecoder(pathParameter).path(), query);
    } catch (IllegalArgumentException exception) {
      throw new InvalidDataException("invalid percent-encoding: " + exception.getMessage());
    }
  }
}
