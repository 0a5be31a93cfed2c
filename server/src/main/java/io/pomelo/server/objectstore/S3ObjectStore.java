package io.pomelo.server.objectstore;

import io.pomelo.server.config.StoreLocation;
import io.pomelo.storage.object.ObjectStore;
import io.pomelo.storage.object.ObjectStoreException;
import io.pomelo.storage.object.ObjectStoreException.Reason;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * An object store in a bucket of S3 or of a compatible server. Objects are far below the 5 GB of a
 * single PUT, so there are no multipart uploads, whose parts could be left behind.
 */
final class S3ObjectStore implements ObjectStore {
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(5);

  /** Ends a request that the socket's timeout does not, such as a blocked write. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(20);

  private static final int PARTIAL_CONTENT = 206;
  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final int PRECONDITION_FAILED = 412;

  /** Statuses that last until an operator changes the region, the bucket or the permissions. */
  private static final Set<Integer> REFUSAL_STATUSES = Set.of(301, 400, 401, 403, 404, 405, 501);

  private final @Nullable URI endpoint;
  private final Supplier<Region> regions;
  private final AwsCredentialsProvider credentials;
  private final String bucket;
  private final String keyPrefix;

  /** Loading its classes takes a second, which must not delay a start. */
  private volatile @Nullable S3Client client;

  S3ObjectStore(
      StoreLocation.Bucket location, Supplier<Region> regions, AwsCredentialsProvider credentials) {
    bucket = location.name();
    keyPrefix = location.keyPrefix();
    endpoint = location.endpoint();
    this.regions = regions;
    this.credentials = credentials;
  }

  static ObjectStore openBucket(StoreLocation.Bucket location) {
    AwsSources sources = new AwsSources(location);
    return new S3ObjectStore(location, sources::resolveRegion, sources.createCredentialsProvider());
  }

  private S3Client createClient(Region region) {
    return S3Client.builder()
        .httpClientBuilder(
            Apache5HttpClient.builder()
                // It would cost each upload a round trip.
                .expectContinueEnabled(false)
                .connectionTimeout(SOCKET_TIMEOUT)
                .socketTimeout(SOCKET_TIMEOUT))
        .region(region)
        .credentialsProvider(credentials)
        .endpointOverride(endpoint)
        .forcePathStyle(endpoint != null)
        // Trailing checksums are newer than many compatible servers; see createPut.
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .serviceConfiguration(options -> options.chunkedEncodingEnabled(false))
        .addPlugin(LegacyMd5Plugin.create())
        .overrideConfiguration(
            options ->
                options
                    .retryStrategy(AwsRetryStrategy.standardRetryStrategy())
                    .apiCallAttemptTimeout(ATTEMPT_TIMEOUT))
        .build();
  }

  private synchronized S3Client getClient() throws ObjectStoreException {
    if (client == null) {
      Region region;
      try {
        region = regions.get();
      } catch (SdkException _) {
        throw new ObjectStoreException(
            Reason.REFUSED,
            formatUrl(""),
            "no region is configured; set AWS_REGION, for example to us-east-1");
      }
      client = createClient(region);
    }
    return client;
  }

  @Override
  public void putObject(String key, byte[] content) throws ObjectStoreException {
    sendRequest(key, s3 -> s3.putObject(createPut(key, content).build(), wrapBody(content)));
  }

  @Override
  public void putObjectIfAbsent(String key, byte[] content) throws ObjectStoreException {
    sendRequest(
        key,
        s3 -> {
          try {
            s3.putObject(createPut(key, content).ifNoneMatch("*").build(), wrapBody(content));
          } catch (S3Exception e) {
            if (e.statusCode() != PRECONDITION_FAILED) {
              throw e;
            }
          }
          return key;
        });
  }

  @Override
  public byte[] readRange(String key, long offset, int length) throws ObjectStoreException {
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    return sendRequest(
        key,
        s3 -> {
          try {
            return s3.getObject(
                request -> request.bucket(bucket).key(keyPrefix + key).range(range),
                (response, body) -> {
                  // HTTP lets a server ignore the range, and send the whole object.
                  long skippedBytes =
                      response.sdkHttpResponse().statusCode() == PARTIAL_CONTENT
                          ? 0
                          : Math.min(offset, response.contentLength());
                  body.skipNBytes(skippedBytes);
                  byte[] content =
                      new byte[Math.clamp(response.contentLength() - skippedBytes, 0, length)];
                  new DataInputStream(body).readFully(content);
                  return content;
                });
          } catch (S3Exception e) {
            if (e.statusCode() != RANGE_NOT_SATISFIABLE) {
              throw e;
            }
            return new byte[0];
          }
        });
  }

  @Override
  public List<String> listKeys(String prefix, String previousKey) throws ObjectStoreException {
    // S3 may return an empty page before the end, so the paginator finds the first with keys.
    return sendRequest(
        prefix,
        s3 -> {
          for (var page :
              s3.listObjectsV2Paginator(
                  request ->
                      request
                          .bucket(bucket)
                          .prefix(keyPrefix + prefix)
                          .startAfter(previousKey.isEmpty() ? null : keyPrefix + previousKey)
                          .maxKeys(MAX_KEY_COUNT))) {
            if (!page.contents().isEmpty()) {
              return page.contents().stream()
                  .map(object -> object.key().substring(keyPrefix.length()))
                  .toList();
            }
          }
          return List.of();
        });
  }

  @Override
  public void deleteObjects(List<String> keys) throws ObjectStoreException {
    List<ObjectIdentifier> objects =
        keys.stream().map(key -> ObjectIdentifier.builder().key(keyPrefix + key).build()).toList();
    // The status is 200 even if no object was deleted.
    List<S3Error> errors =
        sendRequest(
            keys.getFirst(),
            s3 ->
                s3.deleteObjects(
                        request ->
                            request
                                .bucket(bucket)
                                .delete(list -> list.objects(objects).quiet(true)))
                    .errors());
    if (!errors.isEmpty()) {
      S3Error error = errors.getFirst();
      throw new ObjectStoreException(
          "AccessDenied".equals(error.code()) ? Reason.REFUSED : Reason.UNAVAILABLE,
          "s3://" + bucket + "/" + error.key(),
          "the deletion failed with " + error.code() + ": " + error.message());
    }
  }

  @Override
  public String formatUrl(String key) {
    return "s3://" + bucket + "/" + keyPrefix + key;
  }

  @Override
  public String formatLocation() {
    return new StoreLocation.Bucket(bucket, keyPrefix, endpoint).toString();
  }

  @Override
  public void close() {
    S3Client s3 = client;
    if (s3 != null) {
      s3.close();
    }
  }

  /** The server refuses an object that does not match the checksum. */
  private PutObjectRequest.Builder createPut(String key, byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    byte[] digest = ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array();
    return PutObjectRequest.builder()
        .bucket(bucket)
        .key(keyPrefix + key)
        .checksumCRC32C(Base64.getEncoder().encodeToString(digest));
  }

  /** Unlike {@link RequestBody#fromBytes}, it makes no copy. */
  private static RequestBody wrapBody(byte[] content) {
    return RequestBody.fromContentProvider(
        () -> new ByteArrayInputStream(content), content.length, "application/octet-stream");
  }

  /**
   * The attempt's timeout interrupts its thread, which closes the socket only of a virtual one.
   * Closing a TLS socket in another way waits for a blocked write. The HTTP client must layer TLS
   * over a plain socket, or that close recurses; see
   * journal/bugs/archive-interrupted-upload-overflows-stack.md.
   */
  private static <T> T runInterruptibly(Supplier<T> request) {
    FutureTask<T> task = new FutureTask<>(request::get);
    Thread.ofVirtual().name("store-request").start(task);
    try {
      return task.get();
    } catch (InterruptedException e) {
      task.cancel(/* mayInterruptIfRunning= */ true);
      Thread.currentThread().interrupt();
      throw AbortedException.create("the request was interrupted", e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) Objects.requireNonNull(e.getCause());
    }
  }

  private <T> T sendRequest(String key, Function<S3Client, T> request) throws ObjectStoreException {
    S3Client s3 = getClient();
    try {
      credentials.resolveCredentials();
    } catch (SdkException _) {
      throw new ObjectStoreException(
          Reason.REFUSED,
          formatUrl(key),
          "no credentials were found; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, a profile or a role"
              + (endpoint == null
                  ? ""
                  : "; with object-store-endpoint, an instance role needs AWS_EC2_METADATA_DISABLED=false"));
    }
    try {
      return runInterruptibly(() -> request.apply(s3));
    } catch (S3Exception e) {
      String code = e.awsErrorDetails() == null ? null : e.awsErrorDetails().errorCode();
      if ("NoSuchKey".equals(code)) {
        throw new ObjectStoreException(Reason.MISSING, formatUrl(key), "");
      }
      if ("InvalidObjectState".equals(code)) {
        throw new ObjectStoreException(Reason.OFFLINE, formatUrl(key), "");
      }
      boolean isRefused =
          REFUSAL_STATUSES.contains(e.statusCode()) && !"RequestTimeout".equals(code);
      throw new ObjectStoreException(
          isRefused ? Reason.REFUSED : Reason.UNAVAILABLE,
          formatUrl(key),
          code + ": " + e.getMessage());
    } catch (SdkException | UncheckedIOException e) {
      throw new ObjectStoreException(
          Reason.UNAVAILABLE, formatUrl(key), String.valueOf(e.getMessage()));
    }
  }
}
