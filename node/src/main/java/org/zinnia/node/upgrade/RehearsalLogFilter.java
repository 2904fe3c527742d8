package org.zinnia.node.upgrade;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.zinnia.node.LibraryPreloader;

/**
 * Logs only Zinnia's own errors until it is closed, because the lines of a {@link Rehearsal} would
 * be mistaken for those of the real node.
 */
final class RehearsalLogFilter extends TurboFilter implements AutoCloseable {
  private RehearsalLogFilter() {}

  static RehearsalLogFilter installFilter() {
    LibraryPreloader.awaitAll();
    RehearsalLogFilter filter = new RehearsalLogFilter();
    getLoggerContext().addTurboFilter(filter);
    return filter;
  }

  @Override
  public FilterReply decide(
      @Nullable Marker marker,
      Logger logger,
      Level level,
      @Nullable String format,
      Object @Nullable [] parameters,
      @Nullable Throwable cause) {
    return level.isGreaterOrEqual(Level.ERROR) && logger.getName().startsWith("org.zinnia.")
        ? FilterReply.NEUTRAL
        : FilterReply.DENY;
  }

  @Override
  public void close() {
    getLoggerContext().getTurboFilterList().remove(this);
  }

  private static LoggerContext getLoggerContext() {
    return (LoggerContext) LoggerFactory.getILoggerFactory();
  }
}
