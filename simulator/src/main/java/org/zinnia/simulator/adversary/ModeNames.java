package org.zinnia.simulator.adversary;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The spelling of modes in scenario files. */
final class ModeNames {
  private ModeNames() {}

  static String formatName(Enum<?> mode) {
    return mode.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  static <T extends Enum<T>> T parseName(T[] modes, String name) {
    List<String> names = Arrays.stream(modes).map(ModeNames::formatName).toList();
    if (!names.contains(name)) {
      throw new IllegalArgumentException("mode=%s is not one of %s".formatted(name, names));
    }
    return modes[names.indexOf(name)];
  }
}
