# The image of a node and of the command line. Its build context is the directory that holds the
# result of bin/package; see docs/operators/containers.md.
FROM debian:13-slim AS package
ARG VERSION
ADD pomelo-${VERSION}.tar.gz /package/

FROM debian:13-slim
ARG VERSION
# COPY keeps the jars' modification times, which the AOT cache requires.
COPY --from=package /package/pomelo-${VERSION} /opt/pomelo
RUN install -d -o 10001 -g 10001 -m 700 /var/lib/pomelo /var/lib/pomelo-witness
ENV PATH=/opt/pomelo/bin:$PATH \
    POMELO_DATA_DIRECTORY=/var/lib/pomelo \
    POMELO_WITNESS_DIRECTORY=/var/lib/pomelo-witness
USER 10001:10001
WORKDIR /tmp
VOLUME ["/var/lib/pomelo", "/var/lib/pomelo-witness"]
EXPOSE 7400-7403
ENTRYPOINT ["pomelo"]
CMD ["server", "--config", "/etc/pomelo/node.yaml"]
