# Running the test suite side by side

## Problem

The suite took 30 to 36 minutes on 32 mostly idle cores. Maven tests a module only after the tests of its dependencies, so the longest chain ran serially, and inside
a module the classes that need a cluster of their own ran one at a time.

## Options

| Option | Result |
|---|---|
| More Maven threads | With 12, the stock clients' suite had not ended after 18 minutes, although five modules' unit tests were omitted |
| The extension `maven-turbo-builder`, which starts a module's dependents before its tests | Its download failed, so it was not tried |
| JUnit's console launcher | Not built. It would repeat each module's Surefire settings |
| One build into a private repository, and then all modules' tests at once, with unit tests at the lowest priority | 646 s beside other builds, at a load average of 176. Four stock sends timed out |
| **The same, but unit tests first, and at most six process suites at once, with several JVMs each and nodes without the optimizing compiler** | 632 s on an idle machine, and 733 s beside other builds, with no timed-out send |

The last row's three changes were not measured separately. Of its 632 s, the build with the linters took 118 s, the unit tests 183 s, and the process tests 328 s.
So `bin/test --fast` needs about 5 minutes. `FixedSeedsTest`, on four threads, is most of the unit tests' time.

## Wrong guesses

- A low priority for unit tests was to keep the processors free. Most of the load came from the nodes' own start-up.
- Port reservations seemed complete. An added group takes the ports after its cluster's, which a parallel test had selected. A cluster now reserves one more group's.

## Cost

With several JVMs, each class of the stock clients' suites gets its own cluster, so classes no longer disturb each other. Nodes without the optimizing compiler meet other
races than released ones; `integration-tests` keeps it.
