# Local clusters took each other's ports

- **Found by:** a model that ran the test suite repeatedly.
- **Symptom:** `AclTest` failed with "Address already in use" on an idle machine.
- **Cause:** `FreePorts` reserved nothing, so another process could select a port before its node started, or while it was stopped.
- **Fix:** A selection binds one UDP port for each block of four, which all processes respect. A process keeps its last 32 selections, up to 512 ports.
- **Test:** `FreePortsTest`, of whose 20 repetitions 14 failed without the fix.
- **Elsewhere:** `EmbeddedBroker` and `LocalCluster` use the same class.
