package org.zinnia.testbed.scenario;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * Delay and loss between regions. Bank {@code b} is in region {@code b % regions.size()}.
 *
 * @param lossPercent indexed by the sender's region, then the receiver's
 */
public record WanProfile(
    List<String> regions,
    List<List<Double>> roundTripMillis,
    double jitterPercent,
    List<List<Double>> lossPercent) {
  public static final WanProfile NONE =
      new WanProfile(List.of("local"), List.of(List.of(0.0)), 0, List.of(List.of(0.0)));

  /**
   * Loads {@code none}, {@code reference}, {@code harsh}, or a file below {@code baseDirectory}.
   */
  public static WanProfile load(String name, Path baseDirectory) throws IOException {
    if (name.equals("none")) {
      return NONE;
    }
    if (name.equals("reference") || name.equals("harsh")) {
      try (InputStream input = WanProfile.class.getResourceAsStream("/wan/" + name + ".json")) {
        return parse(Objects.requireNonNull(input).readAllBytes());
      }
    }
    Path file = baseDirectory.resolve(name);
    InvalidDataException.require(
        Files.isRegularFile(file),
        "wan is \"%s\"; expected none, reference, harsh or an existing file",
        name);
    try {
      return parse(Files.readAllBytes(file));
    } catch (InvalidDataException exception) {
      throw new InvalidDataException(file + ": " + exception.getMessage());
    }
  }

  private static WanProfile parse(byte[] json) {
    JsonFields root = JsonFields.parse(json);
    root.requireKeys("regions", "round_trip_ms", "jitter_percent", "loss_percent");
    List<String> regions = root.getField("regions").readList(JsonFields::readString);
    root.getField("regions").require(!regions.isEmpty(), "is empty");
    return new WanProfile(
        regions,
        readMatrix(root.getField("round_trip_ms"), regions.size(), 60_000),
        root.getField("jitter_percent").readDouble(0, 100),
        readMatrix(root.getField("loss_percent"), regions.size(), 50));
  }

  private static List<List<Double>> readMatrix(JsonFields field, int size, int maximum) {
    List<List<Double>> rows =
        field.readList(row -> row.readList(cell -> cell.readDouble(0, maximum)));
    field.require(
        rows.size() == size && rows.stream().allMatch(row -> row.size() == size),
        "must have " + size + " rows of " + size + " numbers, one for each region");
    return rows;
  }
}
