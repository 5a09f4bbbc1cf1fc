# Crowds and floods

This page left the manual in 0.5.0, and its figures are of the builds that it names. [Performance](../../docs/performance.md) has today's.

What one service does when it is offered more than it can take. The mechanism is in
[Introductions](../../docs/protocol/introduction.md).

## The load tool

`build/tools/flood` sends introductions to a public service by the clock. Each takes a full path and
names a rendezvous that is really waiting, so the host pays for a whole join. The tool then hangs up
without opening a stream.

```sh
cmake --build build --target flood_tool
build/tools/flood --network network.toml --rate 833 --duration 60s ADDRESS
```

| Flag | Default | Meaning |
|---|---|---|
| `--rate N` | 100 | Introductions a second. One process manages about 500 to 1,000 |
| `--duration TIME` | `10s` | How long to send for |
| `--pulse-ms N`, `--rest-ms N` | 1000, 0 | Send for the first and rest for the second, in turn |
| `--solvers N` | 0 | Threads that pay what the points ask. What they cannot pay for goes unpaid |
| `--clients N` | 4 | How many clients to be, each with its own guards |
| `--port PORT` | 80 | The port that each introduction names |

It refuses a network whose file lacks `private_addresses = true`, or in which an authority or a
relay has a public address.

An introduction that ends in anything but a greeting or busy is sent again on new circuits, as a client's would be, up to six times in its first 10 s.
A try that is overdue is hedged, within a client's budget, and counted in `hedges`. The first greeting or busy is the outcome, but every try is followed to its end.
A tool that is short of CPU sends fewer than it was asked to. It prints one JSON object, in which `sent` is the sum of these last outcomes:

| Key | The introduction ended in |
|---|---|
| `served` | The service's authentic greeting, at the rendezvous |
| `busy` | Busy, from the point or sealed by the service |
| `gone`, `unheard` | That word from the point |
| `refused` | Any other sealed refusal |
| `lost` | A circuit that closed |
| `silent` | Nothing, for 12 s of one try, which start again once it has left or reached its point. `silent_at_point` counts those that a point had said it held |

`unsent` counts the silent whose circuits were never built. `refused_by_guards` counts the lost that no point held, behind a guard that was refusing or late, and `repeats_refused_by_guards` such tries.

`balanced` is true, and the exit status 0, only if each was served or told busy, once and within 10 s
of its first try, and no try that was hedged was silent or late. `longest_from_point_s` is the longest that a try lasted after a point had said that it
held it. Tries that failed and were repeated or hedged are counted apart, under `repeated`, and by relay under
`repeated_by_point`:

| Key | The try ended because |
|---|---|
| `gone`, `unheard`, `refused`, `silent` | As above |
| `late` | It was served or told busy after its hedge, and over 10 s after the first try |
| `point_unreached` | The circuit to the point could not be built, or closed before the point replied |
| `point_lost` | It closed after the point had the introduction, and no greeting followed |
| `rendezvous_lost` | The circuit to the rendezvous could not be built, or closed. Or the host accepted, the point's circuit closed, and no greeting followed |

## The benchmark

```sh
sudo scripts/rig run flood:fivefold --brief                             # about two minutes
sudo scripts/rig run flood:work --brief --set traffic.flood.solvers=12
```

Each case is a run of [the rig](../../docs/development.md), and needs about 32 CPUs and nothing else running. It names every goal that was
missed, and the status is then 1.

The network has 40 relays and 68 clients, 50 ms apart. The host has its CPUs to itself, and carries two services and their
backend. From 5 s before the load until 15 s after, there are:

- 50 *honest* visits a second to the loaded service, and 10 to its *neighbour*. Each is cold, and
  checks every byte of 1 KiB. Times are to the first byte, and a failure is infinite.
- 40 streams that fetch 10 kB about every second. The clients of 20 have their links reset a
  quarter of the way through, so those sessions must resume under the load.
- A `publish` about every 10 s.

| Case | Load | Host | Goal for honest visits |
|---|---|---|---|
| `rollover` | 50,000 introductions a minute for 30 s. The period ends in the first half, and the relay of one point gets SIGKILL at 20 s | One core | 99.9%, p99 under 2 s |
| `fivefold` | 8,000 a second for 20 s, with no work. At most a fifth of it may be served, or it was not five times capacity | One core | 99%, p95 under 3 s |
| `pulses` | 8,000 a second, for 1 s in every 4 | One core | The same |
| `fifth` | As `fivefold`, at 1,500 a second | One core, stopped for 80 ms in every 100 | The same |
| `slow-guard` | 1,400 a second, with every relay held to 4 MB/s | One core | |
| `work`, `work-fifth` | 2,500 or 1,000 a second for 15 s, as many as possible with work | One core, or a fifth | |
| `one-core` | 100,000 whole visits in a minute, starting at once | One core | 99% inside 10 s |
| `four-cores` | 240,000 of them | Four cores | The same |
| `long` | 1,300 introductions a second for 12 minutes | One core | |

The two crowds come from 24 clients which keep the descriptor but take a fresh rendezvous for every visit. With
`--set machines.crowd.revisit=false --set traffic.crowd.cold=1` each visit also looks the service up.

In every case the accounting must balance, and nobody may be told gone or unheard unless a relay was killed. No
stream may break, and the stored guards must not change. Ten seconds after the load, p95
must be within 15% of what it was before. In `long`, memory must not rise by more than 1 MiB in the
last third.

## Results

**This release has been run only on eight CPUs, once for each of five cases, and two failed.** No stream broke.

| Case | Honest visits served | Their p95, s | |
|---|---|---|---|
| `rollover`, `fifth` | 100% | 1.7, 2.5 | Passed |
| `work-fifth` | 90%, and the rest were `busy` | | Passed |
| `slow-guard` | 96% | 10 | **Failed.** The flood's own guards hold back or refuse most of it, so it is neither served nor told busy |
| `pulses` | 29% while it lasted | | **Failed.** Eight CPUs are too few for it |

Apart from the simulated ones, the results below are of builds before 0.2.0. [Performance](performance.md#a-host) has what a host can serve today, and the journal has
every run (`journal/admission.md`). The machine was a KVM guest with 32 AMD EPYC virtual CPUs, and links went through a delay proxy, with BBR.

### Floods

Every honest visit succeeded, and the goals were met, except that **`fifth` missed its p95 in one run of three**.

| Case | Share of the flood served | Honest p95 in three runs, s | The neighbour's worst p99, s |
|---|---|---|---|
| `rollover` | All | 1.17, 1.20, 1.20 | 1.11 |
| `fivefold` | 18 to 20% | 1.80, 2.01, 1.75 | 1.33 |
| `pulses` | 25 to 26% | 1.55, 1.60, 1.50 | 1.39 |
| `fifth` | 16 to 17% | 2.11, 2.62, **4.30** | 1.60 |
| `slow-guard` | 7 to 10% | 2.65, 2.27, 2.70 | 1.84 |

In every run, each introduction was served or told busy within 6.5 s, and all 40 streams arrived whole. The host kept its guards, and used at most 32 MiB. One run of `long` passed too.

### Floods that do the work

Every honest visit succeeded. Against a whole core, a flooder with up to 12 solver threads never paid for more than the host could join, and the honest p95 was 2.0 to 3.8 s.
Against a fifth of a core it did, and the p95 was 4.1 to 4.8 s. A flooder that drives the effort past what a visitor can solve in 7.5 s gets honest visitors told `busy`.

### When the network is what is overloaded

A guard [serves its lightest sources first](../../docs/protocol/overload.md#origins-forks), so most of such a flood gets no further.
These are from [the simulation](../../docs/development.md), on seeds 31 to 33: 24 relays of 2 Mbit/s (4 in the first row), 200 introductions a second with no work, and 10 honest visits a second, for 40 s.

| `scripts/simulate` | Honest visits served | Their p50, s |
|---|---|---|
| `flood-8-links` | 100% | 0.7 to 0.8 |
| `flood-100-links` | **93 to 95%** | 1.0 to 1.2 |
| `flood-8-subnets`, from 400 links | **96 to 98%** | 1.2 to 1.3 |
| `flood-400-links` | **88 to 93%** | 1.5 to 1.6 |

The rest were `overloaded`, nearly all in the flood's first 30 s.

### Crowds

**Those builds missed both goals for crowds.** With a machine of its own, a host on one core served 100,000 visits a minute in one run of six, and on four cores 240,000 in two of three.
With everything on one machine, the highest rates that passed three runs of three were 66,000 and 180,000. To give the host its own machine, run `flood:spread` on [60 machines](../../docs/development.md).
