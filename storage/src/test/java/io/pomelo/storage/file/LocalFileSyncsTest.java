package io.pomelo.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.storage.DiskFullException;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalFileSyncsTest {
  private final Queue<Integer> syncedIndexes = new ConcurrentLinkedQueue<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 32})
  void everyFileIsSyncedOnceBeforeTheCallReturns(int fileCount) throws IOException {
    LocalFileSyncs.syncFiles(createHandles(fileCount, Map.of()));

    assertThat(syncedIndexes)
        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, fileCount).boxed().toList());
  }

  @Test
  void fullDiskDoesNotHideAnotherFailure() {
    IOException fatalFailure = new IOException("I/O error");
    IOException diskFull = new DiskFullException(Path.of("index"), new IOException("no space"));
    List<FileHandle> handles = createHandles(32, Map.of(0, diskFull, 31, fatalFailure));

    assertThatThrownBy(() -> LocalFileSyncs.syncFiles(handles)).isSameAs(fatalFailure);
    assertThat(syncedIndexes).hasSize(32);
  }

  private List<FileHandle> createHandles(int count, Map<Integer, IOException> failuresByIndex) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                (FileHandle)
                    Proxy.newProxyInstance(
                        FileHandle.class.getClassLoader(),
                        new Class<?>[] {FileHandle.class},
                        (_, method, _) -> {
                          assertThat(method.getName()).isEqualTo("sync");
                          Thread.sleep(1);
                          syncedIndexes.add(index);
                          if (failuresByIndex.containsKey(index)) {
                            throw failuresByIndex.get(index);
                          }
                          return null;
                        }))
        .toList();
  }
}
