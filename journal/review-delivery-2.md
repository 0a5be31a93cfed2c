# Second reading of the changes to delivery

A model that had not written them read the differences in `broker.consumer.delivery` and `client.consumer` from 0728fbfe to d14e3b52. It
found no fault, and ran no test. The changes that the same commits make in `storage`, `rocketmq` and `broker.consumer.group` were not read.

| Suspicion | Why it does not hold |
|---|---|
| The log reuses a cache chunk while a network thread copies from it | `EntryList` retains its sources, and `TailCache` reuses only a chunk with one reference |
| A cursor is read with the stale offset that a route leaves | Adding or removing a cursor removes the route and sets the offsets. So does a stream that refuses a record. Only an unscheduled cursor joins a route |
| A route names a slot that another stream has taken | A stream removes its cursors before it releases its slot |
| A node of 0.1.0 never answers the `CLOSE_STREAM` of a switch | It answers one that has a request id |
| A task starts in a paused queue, because it compares only the halt version | A task is created only for a dispatchable queue, and each pause raises that version |
| A worker misses a task that has waiting successors | The flag is set before the completed tasks are taken, and read after a task is added to them |
| Taking a commit changes whether its queue counts as released | Both use `isReleasable`, which `takeCommit` does not affect |
