package io.pomelo.integration;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass.Predicates;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaFieldAccess;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.server.admin.GroupAdoption;
import io.pomelo.server.admin.RollingRestart;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("io.pomelo");
  private static final String[] DETERMINISTIC_PACKAGES =
      toPackages("storage raft broker controller server.metadata connector");
  private static final DescribedPredicate<JavaMethodCall> SENDS_MESSAGE =
      DescribedPredicate.describe(
          "the target sends a message",
          call ->
              call.getTargetOwner().isAssignableTo(Producer.class)
                  && call.getName().startsWith("send"));

  @ParameterizedTest
  @CsvSource({
    "protocol, protocol",
    "storage, protocol",
    "raft, protocol storage",
    "broker, protocol storage raft.machine",
    "controller, protocol storage raft.machine",
    "client, protocol",
    "connector, protocol client",
    "rocketmq, protocol client connector",
    "grpc, protocol client connector",
    "server, protocol storage raft broker controller client connector rocketmq grpc",
    "bench, protocol client server"
  })
  void moduleDependsOnlyOnLowerModules(String module, String allowedModules) {
    noClasses()
        .that()
        .resideInAnyPackage(toPackages(module))
        .should()
        .dependOnClassesThat(
            Predicates.resideInAPackage("io.pomelo..")
                .and(Predicates.resideOutsideOfPackages(toPackages(module + " " + allowedModules))))
        .check(CLASSES);
  }

  @Test
  void generatorUsesOnlyThePublicClient() {
    noClasses()
        .that()
        .resideInAPackage("io.pomelo.bench..")
        .and()
        .resideOutsideOfPackage("io.pomelo.bench.chaos")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.pomelo.client.*..", "io.pomelo.server..", "io.pomelo.bench.chaos")
        .check(CLASSES);
  }

  @Test
  void faultInjectorReplacesOnlyTheRuntimeOfAClient() {
    noClasses()
        .that()
        .resideInAPackage("io.pomelo.bench.chaos")
        .should()
        .dependOnClassesThat(
            Predicates.resideInAPackage("io.pomelo.client.*..")
                .and(Predicates.resideOutsideOfPackage("io.pomelo.client.runtime")))
        .check(CLASSES);
  }

  /** Counts subpackages toward their parent, which {@link #packagesHaveNoCycle} does not. */
  @Test
  void brokerComponentsHaveNoCycle() {
    slices().matching("io.pomelo.broker.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  /** The entry point of the client's API creates the implementations of that API. */
  @Test
  void packagesHaveNoCycle() {
    slices()
        .matching("io.pomelo.(**)")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(
            Predicates.belongToAnyOf(PomeloClient.class), DescribedPredicate.alwaysTrue())
        .check(CLASSES);
  }

  @Test
  void coreUsesOnlyInjectedThreadsFilesClocksAndRandomness() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC_PACKAGES)
        .and()
        .haveNameNotMatching(".*\\.LocalFile.*")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(
            Thread.class,
            Executors.class,
            Files.class,
            FileChannel.class,
            Random.class,
            ThreadLocalRandom.class,
            SecureRandom.class)
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(UUID.class, "randomUUID")
        .orShould()
        .accessField(Clock.class, "SYSTEM")
        .check(CLASSES);
  }

  /** Others take the group's time. journal/group-time.md has the effect of each exception. */
  @Test
  void onlyListedClassesReadTheLocalWallClock() {
    noClasses()
        .that()
        .resideInAnyPackage(toPackages("broker connector rocketmq grpc"))
        .and()
        .haveNameNotMatching(
            ".*\\.(MedianWallClock|SendAge|RecordIds|SubscriptionService|MovedCancellations"
                + "|TimerService|PurgeProposer|ArchiveService|LoadService)(\\$.*)?")
        .should()
        .callMethod(Clock.class, "getWallTimeMs")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .check(CLASSES);
  }

  /**
   * An operation that changes several broker groups or nodes is a record in the controller.
   * Bootstrap, restore and promotion run without one, from {@code server.admin} and {@code
   * server.backup}. The next test names the other exceptions.
   */
  @Test
  void commandLineAndClientRunNoMultiStepClusterOperation() {
    noClasses()
        .that()
        .resideInAnyPackage(toPackages("cli client server.admin server.backup"))
        // An adoption completes a restore. Its request only creates a missing subscription.
        .and()
        .doNotHaveSimpleName("AdoptedTopics")
        .should()
        .accessFieldWhere(accessesFrameType(FrameType.CHANGE_PROGRESS))
        .check(CLASSES);
    noClasses()
        .that()
        .resideInAnyPackage(toPackages("cli client server.admin server.backup"))
        .should()
        .accessFieldWhere(
            accessesFrameType(
                FrameType.RUN_PROGRESS_STEP,
                FrameType.RESET_QUEUE,
                FrameType.SUSPEND_ASSIGNMENTS,
                FrameType.RESERVE_QUEUES,
                FrameType.READ_SHARD,
                FrameType.DECIDE_MOVE))
        .check(CLASSES);
    noClasses()
        .that()
        .resideInAnyPackage(toPackages("cli client"))
        .should()
        .accessFieldWhere(
            accessesFrameType(
                FrameType.BOOTSTRAP, FrameType.FORCE_MEMBERSHIP, FrameType.UPDATE_NODE))
        .check(CLASSES);
    // A copy that an operator's command sent itself would be the first of two steps.
    noClasses()
        .that()
        .resideInAnyPackage(toPackages("cli.admin cli.inspect client.admin client.inspection"))
        .should()
        .callMethodWhere(SENDS_MESSAGE)
        .check(CLASSES);
  }

  /**
   * An adoption completes a restore or a promotion, from a group that the controller cannot reach.
   * A restart starts processes. journal/controller-operations.md has the reasons.
   */
  @Test
  void onlyAdoptionSendsMessagesAndOnlyRestartStopsNodes() {
    noClasses()
        .that()
        .resideInAnyPackage(toPackages("cli.cluster server.admin server.backup server.restore"))
        .and()
        .doNotBelongToAnyOf(GroupAdoption.class)
        .should()
        .callMethodWhere(SENDS_MESSAGE)
        .check(CLASSES);
    noClasses()
        .that()
        .resideInAnyPackage(toPackages("cli client server.admin server.backup server.restore"))
        .and()
        .doNotBelongToAnyOf(RollingRestart.class)
        .should()
        .accessFieldWhere(accessesFrameType(FrameType.STOP_NODE))
        .check(CLASSES);
  }

  private static DescribedPredicate<JavaFieldAccess> accessesFrameType(FrameType... types) {
    List<String> names = Stream.of(types).map(FrameType::name).toList();
    return DescribedPredicate.describe(
        "the target is one of the frame types " + names,
        access ->
            access.getTargetOwner().isEquivalentTo(FrameType.class)
                && names.contains(access.getName()));
  }

  private static String[] toPackages(String modules) {
    return Pattern.compile(" ")
        .splitAsStream(modules)
        .map(module -> "io.pomelo." + module + "..")
        .toArray(String[]::new);
  }
}
