package io.pomelo.cli.cluster;

import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import io.pomelo.server.config.StoreLocation;
import io.pomelo.server.objectstore.NodeStore;
import io.pomelo.storage.object.ObjectStore;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Interprets the value of {@code --to} and {@code --from}: a directory, or an object store's URL.
 */
final class BackupLocations {
  private BackupLocations() {}

  /** Returns null if {@code location} is a directory. {@code options} may have the endpoint. */
  static @Nullable Settings findStoreSettings(String location, Settings options) {
    return location.matches("(?is)(s3|file):.*") ? createStoreSettings(location, options) : null;
  }

  static Settings createStoreSettings(String location, Settings options) {
    Settings settings =
        new Settings().set(Setting.OBJECT_STORE, BudgetOptions.resolveStoreUrl(location));
    if (StoreLocation.findDirectory(location) == null) {
      new Settings()
          .setFromEnvironment(System.getenv())
          .setAll(options)
          .findText(Setting.OBJECT_STORE_ENDPOINT)
          .ifPresent(endpoint -> settings.set(Setting.OBJECT_STORE_ENDPOINT, endpoint));
    }
    return settings;
  }

  static ObjectStore openStore(Settings storeSettings) {
    return NodeStore.openStore(Objects.requireNonNull(StoreLocation.parse(storeSettings)));
  }
}
