# A heavy Remoting producer starved a light one

- **Found by** a model that read the code, and reproduced by the model that fixed it.
- **Symptom:** With the peer links limited to 40 Mbit/s, one stock producer offered 6 MB/s. Another one's small sends took a median of 2.3 s, and 2 of 11 failed.
