# Start-up time

## Problem

Every command took 1.1 to 2 s on a busy machine, and a node's start counts toward its recovery time. In a class loading trace of
`--version` (0.64 s), picocli spent 0.52 s on building the model of every command. The source checksum, the other suspect, took 19 ms.

## Measurements

Three alternating runs each through `bin/pomelo`, in seconds. The 32-core machine was busy with builds and a demo.

| `topic list` in a source tree | Runs |
|---|---|
| Before | 0.76, 0.86, 0.82 |
| With only the named top-level command in the model | 0.65, 0.72, 0.74 |
| With the AOT cache too | 0.47, 0.39, 0.46 |

| In the package | Without the cache | With it |
|---|---|---|
| `topic list` | 0.77, 0.66, 0.65 | 0.42, 0.48, 0.38 |
| `cluster start --node 0`: the command's JVM, and an almost empty node with TLS until it answers | 3.03, 3.24, 2.80 | 2.48, 2.43, 2.36 |

The cache holds classes only. Method profiles from a training run of one message could mislead the JIT compiler of a loaded node,
and cached machine code could depend on the build machine's CPU; neither was tried. The training run has no TLS, which is the next
thing to add. The cache's effect on a node's throughput was not measured.

## What failed

- A cache is rejected unless it was created with the same `--add-opens` option. An [earlier class data archive](inspection.md)
  printed errors about that option too, which probably explains why it gained nothing.
- ZGC, and a heap too large for compressed pointers, reject the cache too. `demo` and `bench run` therefore start without it, but
  their nodes use it.
- The first package had a cache from the full JDK, which its own runtime ignored. `bin/package` now checks it with `-XX:AOTMode=on`.
- Adding a command by its class skips picocli's model transformer, so `pomelo server` lost its flags. Each is now added as a
  `CommandLine`.

## Method profiles

After a crash of all nodes at 140,000 messages/s, the leader's optimizing compiler used 1.5 to 1.9 of its four cores for 5 s, and the
broker group stayed below the offered rate until second 6. The package now has a second cache, with the profiles of a leader under load.

`benchmarks/run crash-at-peak --rate=140000 --warm-up=21s` with a gap of 15 s, alternating on a 32-core machine:

| | Without profiles | With them |
|---|---|---|
| Thousands of messages acknowledged in the first 6 s | 146, 225, 212 | 308, 420, 244 |
| Sends resume after, s | 3.7, 3.9, 3.9 | 3.8, 3.3, 3.8 |
| Latest timer, s | 3.6, 3.1, 3.0 | 2.8, 2.8, 2.9 |
| The backlog is gone, seconds after the majority's return | 19, 19, 11 | 14, 9, 13 |
| Node CPU in `flash-sale-overload`, µs a message | 20.5, 20.0, 17.9 | 20.1, 20.3, 18.7 |

That machine's disk allowed only about 125,000 messages/s for half of the time, so the rate was above its peak, and the fourth row depends on where such a period
fell. The last row shows no sign that the profiles mislead the compiler. Training takes about 20 s and the cache has 43 MB, so source builds omit it.

A lower priority for the compiler threads (`-XX:CompilerThreadPriority=10`) left the replica thread's wait for a core at about 25% in one run, and was dropped.
