# A node signed requests to a custom endpoint with the machine's instance role

- **Found by:** a model that compared the code with the libraries' sources.
- **Symptom:** Without keys or a region, a node with `object-store-endpoint` queried the instance metadata service, and would have sent the role's token to that server.
- **Cause:** The SDK's default chains end with that service.
- **Fix:** With a custom endpoint, the chains omit it, unless `AWS_EC2_METADATA_DISABLED` is explicitly `false`.
- **Test:** `S3ProcessTest#customEndpointDoesNotUseTheInstanceRoleOrRegion`, against a stub on loopback.
- **Cost:** A cluster that uses the role with a private endpoint of Amazon S3 must set that variable.
