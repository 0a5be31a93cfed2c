package io.pomelo.spring;

import static io.pomelo.spring.Stubs.createStub;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.pomelo.client.ReceivedMessage;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.util.ClassUtils;

/** Like those of PostgreSQL, the connections report no error at the commit. */
class BatchTransactionTest {
  private static final String IN_FAILED_SQL_TRANSACTION = "25P02";
  private static final String QUERY_CANCELED = "57014";
  private static final String FOREIGN_KEY_VIOLATION = "23503";
  private static final String UNIQUE_VIOLATION = "23505";

  record MessageListener(Runnable body) {
    public void handleMessage(ReceivedMessage message) {
      body.run();
    }
  }

  record BatchListener(Consumer<List<ReceivedMessage>> body) {
    public void handleBatch(List<ReceivedMessage> messages) {
      body.accept(messages);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {IN_FAILED_SQL_TRANSACTION, QUERY_CANCELED})
  void batchFailsIfItsSavepointFails(String sqlState) {
    SQLException failure = new SQLException("savepoint failed", sqlState);

    assertThat(handleBatch(registerAsBean(createManager(failure)))).hasCause(failure);
  }

  @Test
  void batchSucceedsIfTheDriverHasNoSavepoints() {
    assertThat(handleBatch(registerAsBean(createManager(new SQLFeatureNotSupportedException()))))
        .isNull();
  }

  @Test
  void abortedBatchOfAManagerThatIsNoBeanFails() {
    assertThat(handleBatch(createManager(new SQLException("aborted", IN_FAILED_SQL_TRANSACTION))))
        .as("failure of the aborted batch")
        .isNotNull();
  }

  @Test
  void listenerWithAManagerThatIsNoBeanGetsSingleMessagesAfterItsFirstBatch() {
    List<Integer> batchSizes = new ArrayList<>();
    ListenerMethod method =
        createListener(
            messages ->
                runTransaction(createHealthyManager(), () -> batchSizes.add(messages.size())));

    assertThat(handleBatch(method)).hasMessageContaining("single messages");
    assertThat(handleBatch(method)).isNull();

    assertThat(batchSizes).containsExactly(2, 1, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondManagerFailsTheBatchOnlyIfItIsNoBean(boolean isBean) {
    JdbcTransactionManager first = registerAsBean(createHealthyManager());
    JdbcTransactionManager second =
        isBean ? registerAsBean(createHealthyManager()) : createHealthyManager();
    Runnable inFirst = () -> runTransaction(first, () -> {});
    Runnable inSecond = () -> runTransaction(second, () -> {});

    for (List<Runnable> steps :
        List.of(
            List.of(inFirst, inSecond),
            List.of(inSecond, inFirst),
            List.<Runnable>of(() -> runTransaction(first, inSecond)),
            List.<Runnable>of(() -> runTransaction(second, inFirst)))) {
      assertThat(handleBatch(createListener(messages -> steps.forEach(Runnable::run))) == null)
          .as("whether the batch is acknowledged")
          .isEqualTo(isBean);
    }
  }

  @Test
  void batchWithoutATransactionRunsWithoutSynchronization() {
    assertThat(
            handleBatch(
                createListener(
                    messages ->
                        assertThat(TransactionSynchronizationManager.isSynchronizationActive())
                            .isFalse())))
        .isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void singleMessageFailsIfItsTransactionIsAborted(boolean takesList) {
    SQLException failure = createAbortFailure(FOREIGN_KEY_VIOLATION);

    assertThat(handleMessage(registerAsBean(createManager(failure)), takesList))
        .as("failure of the message")
        .isNotNull()
        .hasCause(failure);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void duplicateKeyFailsABatchButNoSingleMessage(boolean takesList) {
    JdbcTransactionManager manager =
        registerAsBean(createManager(createAbortFailure(UNIQUE_VIOLATION)));

    assertThat(handleBatch(manager)).isNotNull();
    assertThat(handleMessage(manager, takesList)).isNull();
  }

  @Test
  void duplicateKeyExcusesNoOtherTransactionOfTheMessage() {
    SQLException failure = createAbortFailure(FOREIGN_KEY_VIOLATION);
    Runnable body =
        () ->
            List.of(failure, createAbortFailure(UNIQUE_VIOLATION))
                .forEach(each -> runTransaction(registerAsBean(createManager(each)), () -> {}));

    assertThat(handleMessage(body, /* takesList= */ false)).hasCause(failure);
  }

  @ParameterizedTest
  @CsvSource({"PostgreSQL, true", "MySQL, false"})
  void refusedSavepointFailsASingleMessageOnlyIfItAborts(String productName, boolean isAborted) {
    JdbcTransactionManager manager =
        createManager(new SQLException("savepoint failed", QUERY_CANCELED), productName);

    assertThat(handleMessage(registerAsBean(manager), /* takesList= */ false) != null)
        .isEqualTo(isAborted);
  }

  @Test
  void singleMessageIsAcknowledgedAfterAnExplicitRollback() {
    JdbcTransactionManager manager =
        registerAsBean(createManager(createAbortFailure(FOREIGN_KEY_VIOLATION)));
    Runnable body =
        () ->
            new TransactionTemplate(manager)
                .executeWithoutResult(status -> status.setRollbackOnly());

    assertThat(handleMessage(body, /* takesList= */ false)).isNull();
  }

  private static SQLException createAbortFailure(String firstSqlState) {
    return new SQLException(
        "aborted", IN_FAILED_SQL_TRANSACTION, new SQLException("statement failed", firstSqlState));
  }

  /** Returns the failure of one message, or null if it is acknowledged. */
  private static Throwable handleMessage(JdbcTransactionManager manager, boolean takesList) {
    return handleMessage(() -> runTransaction(manager, () -> {}), takesList);
  }

  private static Throwable handleMessage(Runnable body, boolean takesList) {
    if (takesList) {
      ListenerMethod method = createListener(messages -> body.run());
      return catchThrowable(() -> method.invokeWithBatch(Arrays.asList(new ReceivedMessage[1])));
    }
    MessageListener listener = new MessageListener(body);
    ListenerMethod method =
        new ListenerMethod(
            listener,
            ClassUtils.getMethod(MessageListener.class, "handleMessage", ReceivedMessage.class),
            () -> listener);
    return catchThrowable(
        () -> method.createHandler().handleMessage(createStub(ReceivedMessage.class, Map.of())));
  }

  private static void runTransaction(JdbcTransactionManager manager, Runnable action) {
    new TransactionTemplate(manager).executeWithoutResult(status -> action.run());
  }

  private static JdbcTransactionManager createHealthyManager() {
    return new JdbcTransactionManager(
        new DelegatingDataSource(createStub(DataSource.class, Map.of())));
  }

  private static JdbcTransactionManager createManager(SQLException savepointFailure) {
    return createManager(savepointFailure, "PostgreSQL");
  }

  private static JdbcTransactionManager createManager(
      SQLException savepointFailure, String productName) {
    return new JdbcTransactionManager(
        createStub(
            DataSource.class,
            Map.of(
                "getDatabaseProductName",
                () -> productName,
                "setSavepoint",
                () -> {
                  throw savepointFailure;
                })));
  }

  private static JdbcTransactionManager registerAsBean(JdbcTransactionManager manager) {
    new CommitTracker().postProcessBeforeInitialization(manager, "transactionManager");
    return manager;
  }

  private static ListenerMethod createListener(Consumer<List<ReceivedMessage>> body) {
    BatchListener listener = new BatchListener(body);
    return new ListenerMethod(
        listener,
        ClassUtils.getMethod(BatchListener.class, "handleBatch", List.class),
        () -> listener);
  }

  private static Throwable handleBatch(JdbcTransactionManager manager) {
    return handleBatch(createListener(messages -> runTransaction(manager, () -> {})));
  }

  /** Returns the failure of a batch of two messages, or null if it is acknowledged. */
  private static Throwable handleBatch(ListenerMethod method) {
    return catchThrowable(() -> method.invokeWithBatch(Arrays.asList(new ReceivedMessage[2])));
  }
}
