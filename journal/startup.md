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
