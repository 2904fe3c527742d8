package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.RecordComponent;
import java.util.function.UnaryOperator;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.hash.Digest;

/** Altered copies of records. */
final class Records {
  private Records() {}

  static <T extends Record> T replaceComponent(T original, String name, Object value) {
    return mapComponent(original, name, _ -> value);
  }

  /** Returns a copy in which the component {@code name} has another value of its type. */
  static <T extends Record> T alterComponent(T original, String name) {
    return mapComponent(original, name, Records::alterValue);
  }

  private static Object alterValue(Object value) {
    return switch (value) {
      case Integer number -> number + 2;
      case Long number -> number + 100;
      case Boolean flag -> !flag;
      case Digest digest -> Digest.compute(digest.encode());
      case Rank rank -> new Rank(rank.view() + 100, rank.height());
      case Horizon horizon -> new Horizon(horizon.height() + 1, horizon.expiryMillis());
      case Enum<?> constant ->
          constant.getDeclaringClass().getEnumConstants()[constant.ordinal() ^ 1];
      default -> throw new IllegalArgumentException("value=" + value + " has an unsupported type");
    };
  }

  @SuppressWarnings("unchecked")
  private static <T extends Record> T mapComponent(
      T original, String name, UnaryOperator<Object> change) {
    RecordComponent[] components = original.getClass().getRecordComponents();
    assertThat(components).extracting(RecordComponent::getName).contains(name);
    Class<?>[] types = new Class<?>[components.length];
    Object[] values = new Object[components.length];
    try {
      for (int index = 0; index < components.length; index++) {
        Object value = components[index].getAccessor().invoke(original);
        types[index] = components[index].getType();
        values[index] = components[index].getName().equals(name) ? change.apply(value) : value;
      }
      return (T) original.getClass().getConstructor(types).newInstance(values);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalArgumentException("cannot replace the component name=" + name, exception);
    }
  }
}
