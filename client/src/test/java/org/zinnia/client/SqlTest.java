package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.zinnia.client.relay.Sql;

class SqlTest {
  @Test
  void restoresAutoCommitForAPoolThatDoesNot() throws SQLException {
    try (Connection physical = DriverManager.getConnection("jdbc:h2:mem:")) {
      Connection pooled =
          Reflection.newProxy(
              Connection.class,
              (_, method, arguments) ->
                  method.getName().equals("close") ? null : method.invoke(physical, arguments));
      DataSource pool = Reflection.newProxy(DataSource.class, (_, _, _) -> pooled);

      assertThat(Sql.runTransaction(pool, Connection::getAutoCommit)).isFalse();
      assertThat(physical.getAutoCommit()).isTrue();

      assertThatThrownBy(
              () ->
                  Sql.runTransaction(
                      pool,
                      _ -> {
                        throw new SQLException("failed");
                      }))
          .hasMessage("failed");
      assertThat(physical.getAutoCommit()).isTrue();
    }
  }
}
