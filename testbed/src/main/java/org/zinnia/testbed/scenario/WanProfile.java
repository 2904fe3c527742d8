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
 * @param lossBurstMillis the mean length of an outage, or 0 for independent losses
 * @param bandwidthMegabits what each replica can send to its peers in a second, or 0 for no limit
 */
public record WanProfile(
    List<String> regions,
    List<List<Double>> roundTripMillis,
    double jitterPercent,
    List<List<Double>> lossPercent,
    double lossBurstMillis,
    double bandwidthMegabits) {
  public static final WanProfile NONE =
      new WanProfile(List.of("local"), List.of(List.of(0.0)), 0, List.of(List.of(0.0)), 0, 0);

  private static final List<String> BUILT_IN_NAMES = List.of("reference", "heavy-loss", "harsh");

  /** Loads {@code none}, a built-in profile, or a file below {@code baseDirectory}. */
  public static WanProfile load(String name, Path baseDirectory) throws IOException {
    if (name.equals("none")) {
      return NONE;
    }
    if (BUILT_IN_NAMES.contains(name)) {
      try (InputStream input = WanProfile.class.getResourceAsStream("/wan/" + name + ".json")) {
        return parse(Objects.requireNonNull(input).readAllBytes());
      }
    }
    Path file = baseDirectory.resolve(name);
    InvalidDataException.require(
        Files.isRegularFile(file),
        "wan is \"%s\"; expected none, reference, heavy-loss, harsh or an existing file",
        name);
    try {
      return parse(Files.readAllBytes(file));
    } catch (InvalidDataException exception) {
      throw new InvalidDataException(file + ": " + exception.getMessage());
    }
  }

  private static WanProfile parse(byte[] json) {
    JsonFields root = JsonFields.parse(json);
    root.requireKeys(
        "regions",
        "round_trip_ms",
        "jitter_percent",
        "loss_percent",
        "loss_burst_ms",
        "bandwidth_mbit_s");
    List<String> regions = root.getField("regions").readList(JsonFields::readString);
    root.getField("regions").require(!regions.isEmpty(), "is empty");
    return new WanProfile(
        regions,
        readMatrix(root.getField("round_trip_ms"), regions.size(), 60_000),
        root.getField("jitter_percent").readDouble(0, 100),
        readMatrix(root.getField("loss_percent"), regions.size(), 50),
        root.readOptional("loss_burst_ms", 0.0, field -> field.readDouble(0, 10_000)),
        root.readOptional("bandwidth_mbit_s", 0.0, field -> field.readDouble(1, 1_000_000)));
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
