import com.zaxxer.hikari.HikariDataSource;
import io.pomelo.bench.checker.Delivery;
import io.pomelo.bench.checker.SendOutcome;
import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.DriverProducer;
import io.pomelo.bench.driver.PomeloDriver;
import io.pomelo.bench.driver.PomeloProducer;
import io.pomelo.cli.PomeloCommand;
import io.pomelo.cli.bench.BenchRunCommand;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.spring.PomeloAutoConfiguration;
import io.pomelo.spring.PomeloListener;
import io.pomelo.spring.PomeloTransactions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.core.env.MapPropertySource;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.support.TransactionTemplate;
import picocli.CommandLine.Command;

/**
 * {@code pomelo bench run} with a Spring application context for each producer and member. The
 * outcome table answers checks, so a workload must report every decision.
 */
@Command(name = "spring", description = "Run a workload through the Spring Boot starter.", mixinStandardHelpOptions = true)
public final class SpringRun extends BenchRunCommand {
  public static void main(String[] arguments) {
    System.exit(PomeloCommand.createCommandLine(new SpringRun()).execute(arguments));
  }

  @Override
  protected BrokerDriver openDriver(String servers) {
    return new SpringDriver(servers);
  }

  /** The annotation has a fixed number of topics, which can be equal. */
  public record Listener(BrokerDriver.DeliveryHandler handler) {
    @PomeloListener(group = "${group}", topics = {"${first-topic}", "${last-topic}"}, concurrency = 1024)
    public void handleMessage(ReceivedMessage message) throws InterruptedException {
      handler.handleDelivery(
          new Delivery(
              message.getTopic(), message.getKey(), message.getQueueIndex(), message.getOffset(), message.getBody()));
    }
  }

  private static final class SpringDriver extends PomeloDriver {
    private final String servers;
    private final HikariDataSource database = new HikariDataSource();
    private final Map<String, Integer> queueCountsByTopic = new ConcurrentHashMap<>();
    private final Map<String, List<GroupMember>> membersByGroup = new ConcurrentHashMap<>();

    SpringDriver(String servers) {
      super(servers);
      this.servers = servers;
      database.setJdbcUrl("jdbc:h2:mem:" + UUID.randomUUID());
      database.setMaximumPoolSize(256);
      new JdbcTemplate(database)
          .execute(
              "CREATE TABLE transaction_outcomes (transaction_id VARCHAR(64) PRIMARY KEY, committed BOOLEAN NOT NULL)");
    }

    @Override
    public void createTopic(TopicSpec topic) {
      super.createTopic(topic);
      queueCountsByTopic.put(topic.name(), topic.queueCount());
    }

    @Override
    public DriverProducer openProducer(String producerGroup, Duration sendTimeout, Predicate<String> checkHandler) {
      return new SpringProducer(
          startContext(
              Map.of("pomelo.producer-group", producerGroup, "pomelo.send-timeout", sendTimeout.toString()),
              context -> {
                // All contexts share the pool, so none may close it.
                context.getBeanFactory().registerSingleton("database", database);
                context.registerBean(JdbcTransactionManager.class, () -> new JdbcTransactionManager(database));
              }));
    }

    @Override
    public GroupMember startMember(String group, List<String> topics, DeliveryHandler handler) {
      if (topics.size() > 2) {
        throw new IllegalArgumentException("the Spring driver supports 2 topics, not " + topics.size());
      }
      var context =
          startContext(
              Map.of("group", group, "first-topic", topics.getFirst(), "last-topic", topics.getLast()),
              beans -> beans.registerBean(Listener.class, () -> new Listener(handler)));
      int queueCount = topics.stream().mapToInt(queueCountsByTopic::get).sum();
      List<GroupMember> members = membersByGroup.computeIfAbsent(group, _ -> new CopyOnWriteArrayList<>());
      GroupMember member =
          new GroupMember() {
            /** The starter does not expose its consumers, so each reports an equal part. */
            @Override
            public int getAssignedQueueCount() {
              return members.contains(this) ? (queueCount + members.indexOf(this)) / members.size() : 0;
            }

            @Override
            public void throwIfFailed() {
              // The starter logs a listener's failure, and the checker reports its missing messages.
            }

            @Override
            public void close() {
              members.remove(this);
              context.close();
            }
          };
      members.add(member);
      return member;
    }

    @Override
    public void close() {
      database.close();
      super.close();
    }

    private AnnotationConfigApplicationContext startContext(
        Map<String, Object> properties, Consumer<AnnotationConfigApplicationContext> beanRegistrar) {
      Map<String, Object> allProperties = new HashMap<>(properties);
      allProperties.put("pomelo.servers", servers);
      var context = new AnnotationConfigApplicationContext();
      context.getEnvironment().getPropertySources().addFirst(new MapPropertySource("run", allProperties));
      beanRegistrar.accept(context);
      context.register(PomeloAutoConfiguration.class);
      context.refresh();
      return context;
    }
  }

  private static final class SpringProducer extends PomeloProducer {
    private final AnnotationConfigApplicationContext context;
    private final PomeloTransactions transactions;
    private final TransactionTemplate template;

    SpringProducer(AnnotationConfigApplicationContext context) {
      super(context.getBean(PomeloClient.class), context.getBean(Producer.class));
      this.context = context;
      transactions = context.getBean(PomeloTransactions.class);
      template = new TransactionTemplate(context.getBean(PlatformTransactionManager.class));
    }

    /** A database transaction is bound to its thread, and the generator may decide on another. */
    @Override
    public SendReceipt prepareTransaction(List<OutgoingMessage> messages) {
      CompletableFuture<SendReceipt> receipt = new CompletableFuture<>();
      PendingDecision decision = new PendingDecision(UUID.randomUUID().toString(), new CompletableFuture<>());
      Thread.startVirtualThread(
          () -> {
            try {
              template.executeWithoutResult(
                  status -> {
                    var results =
                        transactions.send(messages.stream().map(PomeloProducer::toMessage).toArray(Message[]::new));
                    receipt.complete(createReceipt(results.getLast(), decision));
                    if (!decision.isCommit().join()) {
                      status.setRollbackOnly();
                    }
                  });
            } catch (RuntimeException e) {
              if (!receipt.complete(new SendReceipt(SendOutcome.UNKNOWN, null, null, e.toString()))) {
                throw e;
              }
            }
          });
      return receipt.join();
    }

    @Override
    public void close() {
      context.close();
    }
  }

  private record PendingDecision(String getId, CompletableFuture<Boolean> isCommit)
      implements DriverProducer.PreparedTransaction {
    /** The starter tells the broker in the background. */
    @Override
    public DriverProducer.DecisionOutcome reportDecision(boolean commit) {
      isCommit.complete(commit);
      return DriverProducer.DecisionOutcome.UNKNOWN;
    }
  }
}
