# A move whose source is down

## Problem

The version that moves queues goes to the source group alone until that has applied it, and versions are linear. A source that lost its
majority in that moment therefore blocked every later change, the revocation of a credential included.

## Options

| Option | Why not, or why |
|---|---|
| Continue the published versions without the move | The source may have applied it, and hands it to clients and other groups. A later delta with a whole topic would undo the seal there. |
| Undo the move by a reverse move | A target that has copied the first version from the source accepts sends while the source reopens. |
| Freeze the keys first, and publish afterward | A controller failure between the two would stop sends. |
| **Publish, and let the successors refuse the moving keys** | Chosen. Those keys have no available group anyway. |

The refusal is final and not `QUEUE_SEALED`, on which producers would resend without a pause. So that an ordinary election fails no send,
the controller publishes early only after it has refused another change for 2 s.
