package org.zinnia.cli.journal;

import java.io.IOException;
import java.io.Reader;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Properties;
import java.util.ServiceLoader;
import org.zinnia.cli.journal.legacy.OldOrder;
import org.zinnia.cli.journal.legacy.OldOrderTable;
import org.zinnia.client.relay.Sql;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.hash.Digest;

/**
 * A database with an order table. Its properties file has {@code url}, {@code driver_jar}, and any
 * properties of the JDBC driver. That keeps the password out of the command line.
 */
record OrderDatabase(Path file) {
  List<OldOrder> readOrders(Digest chainId, int bank) throws IOException {
    return runTransaction(connection -> OldOrderTable.readOrders(connection, chainId, bank));
  }

  void convertTables(Instant createdAt) throws IOException {
    runTransaction(
        connection -> {
          OldOrderTable.convertTables(connection, createdAt);
          return true;
        });
  }

  private <T> T runTransaction(Sql.SqlFunction<Connection, T> body) throws IOException {
    try (Connection connection = openConnection()) {
      connection.setAutoCommit(false);
      T result = body.apply(connection);
      connection.commit();
      return result;
    } catch (SQLException exception) {
      throw new IOException(describeFailure(exception), exception);
    } catch (InvalidDataException exception) {
      throw new InvalidDataException(describeFailure(exception));
    }
  }

  private String describeFailure(Exception exception) {
    return "cannot use the database of " + file + ": " + exception.getMessage();
  }

  private Connection openConnection() throws IOException, SQLException {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      properties.load(reader);
    }
    if (!(properties.remove("url") instanceof String url)
        || !(properties.remove("driver_jar") instanceof String jar)) {
      throw new InvalidDataException("the file lacks the property url or driver_jar");
    }
    // The loader stays open, because a driver loads classes until the process exits.
    URL jarUrl = file.resolveSibling(jar).toRealPath().toUri().toURL();
    ClassLoader loader = new URLClassLoader(new URL[] {jarUrl}, getClass().getClassLoader());
    for (Driver driver : ServiceLoader.load(Driver.class, loader)) {
      if (driver.acceptsURL(url)) {
        return driver.connect(url, properties);
      }
    }
    throw new InvalidDataException(jar + " has no JDBC driver that accepts the url");
  }
}
