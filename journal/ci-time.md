# Where CI spent its time

CI has to pass on two cores in 90 minutes, and took about 160 CPU-minutes. Each figure is user and
system time from one run on a busy 32-core machine, so it is good to perhaps a fifth. Daemons that
`testnet` detaches are in neither column; the whole second run, with them, took 92. The second column is from a later tree with more tests, in a
Debian 12 made by `debootstrap --variant=minbase`.

| Step | Before (7d80a00) | After |
|---|---|---|
| clang-tidy and the other linters | 63 | 25 |
| The sanitized build | 47 | 21 |
| The ordinary build | 24 | 22 |
| The sanitized tests | 13 | 8 |
| The fuzzers | 10 | 7 |
| The ordinary tests | 4.5 | 5 |
| All | 162 | 88 |

## On two cores

At b39b20b, in a fresh clone with no compiler cache, `nice -n -5 taskset -c 10,11 .ci/run` passed in 54
minutes and used 82 of CPU. Other work ran on those cores too, and the steps at idle priority gave way to
it. Installing the packages is not counted. The commit before took 11 minutes on 32 shared cores.

| Step | Minutes |
|---|---|
| The ordinary build | 9.7 |
| Its tests, beside the sanitized build | 7.7 |
| The rest of that build | 12.5 |
| The sanitized tests and the fuzzers, beside the linters | 13.2 |
| The rest of the linters | 11.1 |

## What helped

- **clang-tidy 22.** Version 14 runs every check over the standard library in every file, and then throws
  the findings away: 15.5 s for `relay/switchboard.cpp`, against 4.5 s. Every check that ran before still
  does, but for `cert-dcl21-cpp`, which LLVM has removed. Some sixty new ones came with it, and the ten
  that only made noise here are off.
- **Clang for the sanitized build.** On three files it took 20 to 28% less than GCC, and the simulations
  run sooner too. Its allocator reads the clock, which re-enters libfaketime while that starts, so the
  tests with wrong clocks turn that off.
- **fmt compiled once.** As headers alone it added 7 s to `service/host.cpp`, and 12 s with sanitizers.
- **Overlap.** The end-to-end tests mostly wait, so the sanitized build and then the linters run beside
  them at idle priority. That saves time on the clock, not CPU.

## Back to GCC for the sanitizers

A double free that only GCC's code has showed that the compiler to sanitize is the one that builds the release. A
third build would not fit, so Clang now builds only the fuzzers. CPU seconds, with no precompiled header, at a load of
50 to 150:

| | `link/links.cpp` | `service/host.cpp` | `session/stream_test.cpp` |
|---|---|---|---|
| Clang, `-O1` | 5.8 | 20.9 | 13.8 |
| GCC, `-O1` | 6.1 | 28.8 | 22.4 |
| The same, with calls for ASan's checks | 5.9 | 24.3 | 21.8 |
| GCC, `-Og` | 4.5 | 21.1 | 12.9 |
| GCC, `-O0` | 5.3 | 21.2 | 13.4 |

So the tests' own files take `-Og`, and the program, whose speed the tests depend on, keeps `-O1`. All at `-O1`,
the build took 44 CPU-minutes at a load of about 100. Zeroed locals made GCC's sanitizers warn in every use of fmt,
so only the release has them.

## What did not

| Tried | Result |
|---|---|
| Precompiling our own headers, or JSON | 1.7 s off one small file, nothing off three larger ones. The time is in instantiating templates |
| `extern template` for JSON | Within the noise |
| `-Og` with GCC's sanitizers | As much as Clang saves, but it would slow the tests |
| Unity builds | Not tried. Files reuse private names freely, and the rogue relay's `--wrap` needs calls that cross files |

## The bare machine

The package lists were complete. One test failed there: where `/etc/hosts` lacks the machine's own name,
Firefox outside its namespace sends four UDP packets, and with the name it sends none. That is presumably
a look-up of that name. Debian's installer writes the line; `debootstrap` does not.

## On 32 cores

Release 0.3.0 took 29 minutes there, and 18 of them were end-to-end tests, run twice in series on 10 workers. Those tests mostly wait.
The whole suite on 12 workers, at a load of 75, had one failure from starvation in 988. So nearly all can share the machine.

- Both builds start at once, and each goes on to its tests. The linters and the fuzzers' build fill what is left, at idle priority.
- Each build has 18 workers. xdist's default hands out runs of neighbouring tests, so one worker got several long ones. `loadgroup` hands them
  out singly and in order, which lets the longest start first with no scheduler of our own.
- Unit tests are sharded, and run beside the others. Run before them, one shard held the sanitized chain for 500 s on a loaded machine: the search
  for one planted bug needed 237 seeds. It now begins at that seed, and still goes round all thousand.
- Six tests that have failed when starved run last, and take about 90 s. A shared `flock` tells them when every other script has finished.
  `test_a_minute_of_faults` has joined them, with its limits unchanged. At a load over 100 it failed five times of five. In two runs whose logs we read,
  the rig itself ran 33 and 60 s late, and it gives a node 2 s to answer. Six of their eight failed recoveries named all 20 nodes. The records of the other two are too sparse to settle.

| Step | CPU minutes, on a Xeon that is slower than the machine above |
|---|---|
| The ordinary build; its tests | 56; 21 |
| The sanitized build; its tests | 79; about 78 |
| The linters | 72 |
| The fuzzers | 16 |

That sum over 32 cores is a floor of 10 minutes, before the quiet lane and detached daemons. A run that shared the machine with other builds took 20.

Compiling is what is left to cut, and it is the front end. `daemon/visiting.cpp` takes 11.3 s, of which `-fsyntax-only` is 7.8. `-O1` gave 11.1 and Clang 11.4.
Precompiling JSON and our own common headers took 10 to 13% off three large files, and added 80% to a small one. `extern template` did nothing, again. JSON's header
reaches 84 of 490 files. Unity builds are still untried.
