# One compressed send stopped a node

- **Found by:** an independent model that tested security.
- **Symptom:** A Zstandard body of 32 KB blocked the adapter's thread for over 30 s, and exhausted the heap.
- **Cause:** The library's stream buffered the frame's whole window before the limit on read bytes applied.
- **Fix:** The body is decompressed into an array of at most the body limit.
- **Test:** `CompressedBodiesTest`, which counts the allocated bytes.
  It fails without the fix.
- **Elsewhere:** Each LZ4 frame allocates two buffers of up to 4 MiB, and a body could have many. It may now have one. Deflate has a fixed
  window.
- **Attempts and cost:** A body that expands over 8 times is decompressed more than once.
