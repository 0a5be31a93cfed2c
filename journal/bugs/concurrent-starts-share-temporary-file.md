# Concurrent `cluster start --node` commands failed on a shared temporary file

- **Found by:** an independent model that tested recovery, once in six concurrent starts.
- **Symptom:** "node.yaml.tmp: no such file or directory".
- **Cause:** each command rewrites the nodes' files through a temporary file with a fixed name. The launch options were even rewritten in place.
- **Fix:** `DurableFiles.replaceFile` uses a random name, for `node.yaml`, `haproxy.cfg` and the launch options.
- **Test:** `SettingsFileTest.concurrentWritersEachReplaceTheWholeFile`.
