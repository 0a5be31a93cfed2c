# The artifacts for applications

On Spring Boot 3.5 the client failed with `NoClassDefFoundError`, because Boot pins Netty 4.1. A test-scoped `pomelo-server` broke Java 17 tests,
because Logback loaded its Java 25 configurator.

| Option for the client | Verdict |
|---|---|
| Use only what Netty 4.1 and 4.2 share | The node shares the client's code, and needs 4.2. Any later Netty could break it again |
| Shade the client in its own module | The node, the adapter and the simulator pass Netty buffers to the client's internals |
| A second artifact that shades the first (chosen) | `pomelo-client` is 4 MB. Its internal packages are relocated, so the sources keep their packages |

The value types of the API, such as `PomeloException`, `ErrorCode` and `TopicMetadata`, stay in `io.pomelo.protocol`. Moving them would break the
imports of programs written for 0.1.0, and copying them would duplicate about 20 types. Their packages therefore also show codecs that are not API.

| Option for the test broker | Verdict |
|---|---|
| Compile the node for Java 17 | It needs the foreign function API |
| An isolated class loader | It still needs Java 25 in the test's JVM |
| Run an installed `pomelo` | Tests would fail on a machine that has only the Maven artifacts |
| A child process from jars inside the artifact (chosen) | The artifact is 34 MB, and the class keeps its name and methods |

## Found on the way

- Compiled against Micrometer 1.16, the metrics failed on Boot 3.5 with `NoSuchMethodError`: 1.16 adds an overload of `timer` that the compiler prefers.
  Only the separate Boot 3.5 project showed it.
- Spring reports `STATUS_ROLLED_BACK` after some failed commits whose outcome is unknown, and `STATUS_COMMITTED` after a rollback to a savepoint.
  `PomeloTransactions` therefore decides from the ledger's row in both cases.
- A library cannot shorten the JVM's 30 s name cache. Netty's resolver as the only one would ignore the system's other name sources, so it runs only after
  a connection has failed.
