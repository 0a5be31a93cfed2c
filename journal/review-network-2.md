# Review of the request path, the producer and the gRPC module

A model that wrote none of this code did the reading. It found no way to lose or misorder a message. No candidate was run as a test.

Read: the changes of 5a22cb36 (except `NetworkIoHandler` and `RequestDecoder`), 6e69100e, 27313201 and 021318f4; and from `grpc`, the packages
`consumer`, `producer` and `message`, with `GrpcCall`, `CallDispatcher` and `CallAuthenticator`. The rest of `grpc.transport`, `grpc.session` and the
index of producer sessions were not read.

| Candidate | Result |
|---|---|
| A waiting send pins a whole shared request buffer | Not so: admission copies the body |
| An acknowledgement that bypasses the pipeline overtakes queued frames, or skips TLS | Not so: it does so only without TLS and with nothing unwritten |
| A batch changes while its connection still holds it as a frame | Not so: a shared batch accepts no send, and a removal or a retry copies it |
| A partial metadata image makes a used topic look deleted | Not so: neither the version nor the coverage falls |
| A gRPC message is acknowledged before its retry or dead letter is stored | Not so |
| A gRPC user property named `WAIT` is dropped, and `__SHARDINGKEY` or `rocketmq.envelope` is reinterpreted | By reading; reported to its author |
| A consumer group that becomes FIFO no longer reads its pending retries | By reading; reported to its author |
