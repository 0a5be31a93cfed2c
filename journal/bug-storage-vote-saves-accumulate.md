# Saves of the vote accumulated behind a stalled disk

- **Found by** a model that read the code, and reproduced by the model that fixed it.
- **Symptom:** Each save left a task on the heap until the disk answered or had space. A node saves about once a second under load: 1,000 saves left 1,000 tasks.
