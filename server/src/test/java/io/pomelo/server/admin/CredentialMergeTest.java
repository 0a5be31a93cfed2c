package io.pomelo.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.CredentialAdmin;
import io.pomelo.protocol.security.CredentialDescription;
import io.pomelo.protocol.security.CredentialTable;
import io.pomelo.protocol.security.Permission;
import io.pomelo.protocol.security.PreviousLogins;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.protocol.security.Quotas;
import io.pomelo.protocol.security.Secret;
import io.pomelo.protocol.security.StoredCredential;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Merges random histories of two regions. */
class CredentialMergeTest {
  private static final int SEED_COUNT = 5_000;
  private static final List<String> NAMES = List.of("checkout", "stock");

  private record Right(String name, Secret secret, Permission permission) {}

  @Test
  void primaryWithoutChangesGetsTheRightsOfTheFencedRegion() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      CredentialTable base = createHistory(CredentialTable.EMPTY, 6, random);
      CredentialTable fenced = createHistory(base, 5, random);

      assertThat(listRights(mergeTables(base, fenced, base)))
          .as("seed %d", seed)
          .isEqualTo(listRights(fenced));
    }
  }

  @Test
  void rightThatEitherRegionHasWithdrawnStaysWithdrawnAndARepetitionChangesNothing() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      CredentialTable base = createHistory(CredentialTable.EMPTY, 6, random);
      CredentialTable fenced = createHistory(base, 4, random);
      CredentialTable primary = createHistory(base, 4, random);

      CredentialTable merged = mergeTables(base, fenced, primary);

      Set<Right> keptRights = listRights(merged);
      keptRights.retainAll(listRights(base));
      assertThat(listRights(fenced)).as("seed %d", seed).containsAll(keptRights);
      assertThat(listRights(primary)).as("seed %d", seed).containsAll(keptRights);
      assertThat(mergeTables(base, fenced, merged)).as("seed %d", seed).isEqualTo(merged);
    }
  }

  private static CredentialTable mergeTables(
      CredentialTable base, CredentialTable fenced, CredentialTable primary) {
    InMemoryAdmin admin = new InMemoryAdmin(primary);
    new CredentialMerge(admin, _ -> {}).mergeTables(base, fenced, primary);
    return admin.createTable();
  }

  private static Set<Right> listRights(CredentialTable table) {
    return table.credentials().stream()
        .flatMap(
            credential ->
                credential.secrets().stream()
                    .flatMap(
                        secret ->
                            credential.permissions().stream()
                                .map(
                                    permission ->
                                        new Right(credential.name(), secret, permission))))
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static CredentialTable createHistory(
      CredentialTable start, int maxChangeCount, SplittableRandom random) {
    InMemoryAdmin admin = new InMemoryAdmin(start);
    for (int count = random.nextInt(maxChangeCount + 1); count > 0; count--) {
      String name = NAMES.get(random.nextInt(NAMES.size()));
      StoredCredential current = admin.credentialsByName.get(name);
      Secret secret = new Secret(Long.toString(random.nextLong()));
      List<Permission> permissions =
          List.of(new Permission(Privilege.PRODUCE, "topic-" + random.nextInt(3)));
      int action = random.nextInt(5);
      if (current == null) {
        admin.createCredential(name, secret, permissions, Quotas.NONE);
      } else if (action == 0) {
        admin.deleteCredential(name);
      } else if (action <= 2 && current.permissions().containsAll(permissions)) {
        admin.revokePermissions(name, permissions);
      } else if (action <= 2) {
        admin.grantPermissions(name, permissions);
      } else if (current.secrets().size() > 1) {
        admin.retirePreviousSecret(name);
      } else {
        admin.rotateSecret(name, secret);
      }
    }
    return admin.createTable();
  }

  /** Fails on the changes that the controller refuses. */
  private static final class InMemoryAdmin implements CredentialAdmin {
    private static final ChangeResult CONFIRMED = new ChangeResult(List.of());

    final Map<String, StoredCredential> credentialsByName;

    InMemoryAdmin(CredentialTable table) {
      credentialsByName = table.indexByName();
    }

    CredentialTable createTable() {
      return new CredentialTable(0, List.copyOf(credentialsByName.values()));
    }

    private ChangeResult putCredential(
        String name, List<Secret> secrets, List<Permission> permissions) {
      credentialsByName.put(name, new StoredCredential(name, secrets, permissions, Quotas.NONE));
      return CONFIRMED;
    }

    @Override
    public ChangeResult createCredential(
        String name, Secret secret, List<Permission> permissions, Quotas quotas) {
      assertThat(credentialsByName).doesNotContainKey(name);
      return putCredential(name, List.of(secret), permissions);
    }

    @Override
    public ChangeResult grantPermissions(String name, List<Permission> permissions) {
      StoredCredential current = credentialsByName.get(name);
      return putCredential(
          name,
          current.secrets(),
          Stream.concat(current.permissions().stream(), permissions.stream()).distinct().toList());
    }

    @Override
    public ChangeResult revokePermissions(String name, List<Permission> permissions) {
      StoredCredential current = credentialsByName.get(name);
      List<Permission> remaining = new ArrayList<>(current.permissions());
      assertThat(remaining).containsAll(permissions);
      remaining.removeAll(permissions);
      return putCredential(name, current.secrets(), remaining);
    }

    @Override
    public ChangeResult rotateSecret(String name, Secret secret) {
      StoredCredential current = credentialsByName.get(name);
      assertThat(current.secrets()).hasSize(1);
      return putCredential(
          name, List.of(secret, current.secrets().getFirst()), current.permissions());
    }

    @Override
    public ChangeResult retirePreviousSecret(String name) {
      StoredCredential current = credentialsByName.get(name);
      return putCredential(name, List.of(current.secrets().getFirst()), current.permissions());
    }

    @Override
    public ChangeResult deleteCredential(String name) {
      assertThat(credentialsByName.remove(name)).isNotNull();
      return CONFIRMED;
    }

    @Override
    public ChangeResult setQuotas(String name, Quotas quotas) {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<CredentialDescription> listCredentials() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Map<Integer, Optional<PreviousLogins>> listPreviousLogins(String name) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Map<String, Optional<PreviousLogins>> listStandbyPreviousLogins(String name) {
      throw new UnsupportedOperationException();
    }
  }
}
