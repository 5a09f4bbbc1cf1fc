# Journal

Each file is one design decision or one check: the problem, the options, their numbers at the time,
and what went wrong. Today's figures are under `docs/`.

[bugs/](bugs/) has a folder for each [layer](../docs/architecture.md#layers), and in it a file for each bug: who found it, its cause, the fix, what that costs, and its test.

## Cryptography

| File | Subject |
|---|---|
| [cipher-library](cipher-library.md) | Which libraries do the cipher and the handshake |
| [handshakes](handshakes.md) | Fewer and cheaper key agreements, and what limits them |
| [aws-lc](aws-lc.md) | A quicker library for the handshakes, and where it comes from |
| [hybrid-keys](hybrid-keys.md) | Where ML-KEM goes, and what documented calls cost |
| [diet](diet.md) | Every message of a visit and of an idle hour, which went, and the floors |
| [fewer-messages](fewer-messages.md) | Unmerged trials of a cheaper start for a service, and of fewer packets against the tail under loss |
| [delayed-acknowledgements](delayed-acknowledgements.md) | Where a visit's packets go, how a sixth were saved, and BBR in the simulation |
| [forks](forks.md) | Agreeing with pinned hops once, and why not datagrams |
| [datagram-links](datagram-links.md) | Links over datagrams: a third fewer packets, and why TCP stays |
| [ride](ride.md) | The hello in the lookup, and what a seat could do with it |
| [key-blinding](key-blinding.md) | A new key for each period, and identities kept offline |
| [taking-keys-back](taking-keys-back.md) | Superseding stolen signing keys with no mark on a certificate, and bounding what visitors remember |
| [puzzle](puzzle.md) | The proof of work: its memory, its stamp and its effort |

## Systems

| File | Subject |
|---|---|
| [windows](windows.md) | A visitor for Windows: where the systems part, and what wine can show |
| [simplifying](simplifying.md) | Fewer timers, named durations and flags than 0.4.1: what went, and what was left |

## Links and circuits

| File | Subject |
|---|---|
| [cell-layers](cell-layers.md) | Layers of encryption that carry no mark |
| [cell-size](cell-size.md) | Cells of 512 bytes to 4 KiB |
| [extensible-wire](extensible-wire.md) | Extensions, ranges of versions, and a stand-in for the next release |
| [event-loop](event-loop.md) | epoll against Asio and io_uring, and one thread against several |
| [busy-relay](busy-relay.md) | Why a relay slowed with thousands of busy circuits |
| [cold-wake-ups](cold-wake-ups.md) | What a wake-up costs, comparing builds on a busy machine, and a host that copied its status |
| [wake-ups](wake-ups.md) | The floor of a relay's CPU, why batches gain nothing, huge pages, and why relays were still dialling |
| [cpu](cpu.md) | Profiles of a visit and of bulk data, and what limits them |
| [pages-on-real-lines](pages-on-real-lines.md) | BBR against cubic, and the floor of a page's time |
| [second-circuit](second-circuit.md) | Two circuits for a transfer, against leaving a slow one |
| [flow-control](flow-control.md) | Credit on each hop, against one window from end to end |
| [paths-and-guards](paths-and-guards.md) | Guards, vanguards and colours |
| [hidden-pins](hidden-pins.md) | Keeping strangers from finding or steering them, and the cures that failed |
| [roster-search](roster-search.md) | Whom a node asks when every guard is silent, and what a hostile network gains |
| [getting-in](getting-in.md) | Fallback relays, ports, proxies and bridges |
| [quick-paths](quick-paths.md) | Choosing quick paths on uneven links, and the price |
| [congestion](congestion.md) | Why a network with full links collapsed, and what keeps it up |
| [shared-window](shared-window.md) | How TCP's repeats kept a large network down, and one window across links |
| [silent-relays](silent-relays.md) | Noticing a relay that has gone silent |
| [late-signals](late-signals.md) | A hop that says its next link is late, one owner of hedges, and replacing a slow point |
| [late-marks](late-marks.md) | The authorities' mark on a relay that keeps being late, and when a guard can safely have one |
| [room-elsewhere](room-elsewhere.md) | Shedding early on a starved machine, and why the shared window stays as it is |
| [pin-health](pin-health.md) | One judge of each guard and vanguard, and leaving a late one without a leak |
| [quicker-moves](quicker-moves.md) | Leaving a late pin sooner: what held hosts and clients, and why a client's grace stays long |
| [slow-relays-0.5.0](slow-relays-0.5.0.md) | Each goal for slow and silent relays against its figure, and a client's cost at each roster entry |
| [lasting-overload](lasting-overload.md) | Why an overload lasts, the cures with their numbers, and what is left |
| [starved-guards](starved-guards.md) | Why nodes stay with starved guards, the rejected use of both, and the cure |

## The roster and the directory

| File | Subject |
|---|---|
| [roster-agreement](roster-agreement.md) | How the authorities agree, and survive lost disks |
| [measured-capacity](measured-capacity.md) | How authorities measure relays, and agree on weights |
| [busy-hosts](busy-hosts.md) | Several guards at once, leaving a slow guard, and slow introduction points |
| [relay-classes](relay-classes.md) | Who is pinnable and who is visible, and what a stranger may be |
| [roster-upgrades](roster-upgrades.md) | Authorities of mixed releases, voted parameters, and nodes that are too old |
| [roster-rings](roster-rings.md) | Families, the seed and removals on a ring |
| [roster-forks](roster-forks.md) | A roster that stops rather than forks |
| [network-time](network-time.md) | Signed time, and the cost of following the roster |
| [short-roster](short-roster.md) | What a cut costs each client, and why there are no checkpoints |
| [directory-quorums](directory-quorums.md) | Never giving an old revision |
| [complete-seats](complete-seats.md) | Recovering an arc from one seat, in one round, and telling twins apart |
| [wider-quorums](wider-quorums.md) | Seven seats in place of marks, farewells and memos |
| [reading-seats](reading-seats.md) | One rule for catching up, checkers that do not know it, and nine seats after all |
| [directory-costs](directory-costs.md) | Descriptor sizes, lookups, the store and tolls |
| [publishing-through-a-hub](publishing-through-a-hub.md) | What a publication and its audits cost, and one circuit for all the seats |
| [lookup-stems](lookup-stems.md) | One stem for a lookup, against one for each directory |
| [upkeep-that-yields](upkeep-that-yields.md) | One gate for a host's publishing, audits and spare points |
| [load-0.5.0](load-0.5.0.md) | Each goal under load on fresh seeds, beside 0.4.1, and why two of the rig's floods failed |
| [replies-among-slow-relays](replies-among-slow-relays.md) | Why a flood broke the fifth promise on real machines, and why its tool now hedges |

## Visits and sessions

| File | Subject |
|---|---|
| [hedging](hedging.md) | When a visit tries a second path, and when it gives up |
| [overload](overload.md) | Why a starved network collapsed, and where it now says no |
| [restarts](restarts.md) | Why a restart of the relays or of every node never ended, and where the tail of a cut goes |
| [passes](passes.md) | Admitting visits at the guard: a shared bucket that leaked, and the lottery and price that replaced it |
| [fork-queue](fork-queue.md) | Passing on a flood's forks only from spare bandwidth |
| [toll](toll.md) | What junk pays for a directory's space, and what an honest host then does |
| [cuts](cuts.md) | Why a cut collapsed a large network: bursts of upkeep, and a measure of lag that missed long queues |
| [cut-tail](cut-tail.md) | The slow visits across a cut by cause, their roofline, and what quicker hedges cost |
| [held-up-visits](held-up-visits.md) | The tail after an introduction has left: detours, a hedge for a request, and one rendezvous for hedged hellos |
| [early-data](early-data.md) | Sending a request before the rendezvous is complete |
| [isolation](isolation.md) | Keeping one client's visits apart |
| [session-records](session-records.md) | Resuming a session on a new circuit |
| [session-windows](session-windows.md) | Stream windows, and the memory behind them |
| [delay-window](delay-window.md) | A window that keeps its queue short, against a model of the path, and the first MiB |
| [page-round-trips](page-round-trips.md) | A page of 83 requests in each browser and its floors, and visits beside others' transfers |
| [truthful-replies](truthful-replies.md) | When to tell an application that it is connected |
| [verdicts](verdicts.md) | Leases at introduction points, and the evidence that each error needs |
| [thin-lines](thin-lines.md) | Why a live host was called offline: its own slow line, a slow guard, and a flood |
| [confirmed-offsets](confirmed-offsets.md) | One pair of state machines for every splice, and doubt as an outcome |
| [doubt-in-practice](doubt-in-practice.md) | How often real programs end in doubt, and why its status is 121 |
| [session-endings](session-endings.md) | Telling silence, a clean end and a reset apart |
| [key-proofs](key-proofs.md) | A host proves each period's key inside the session |
| [resets-behind-bytes](resets-behind-bytes.md) | A reset takes its turn, in place of timers on readers |
| [one-way-to-end](one-way-to-end.md) | Why a session has one way to end, and what still drops bytes |
| [steady-progress](steady-progress.md) | Reading a writer while a flight arrives slowly, and keeping its kernel's buffer small |

## Hosts

| File | Subject |
|---|---|
| [introduction-points](introduction-points.md) | Keeping and replacing introduction points |
| [host-bandwidth](host-bandwidth.md) | A cap by turns at the backends, after one at the links had moved a guard |
| [admission](admission.md) | How a host learns what load it can take |
| [crowds](crowds.md) | What limits the visits that one host can serve |
| [host-loops](host-loops.md) | Several event loops behind one set of guards, and the next limits |
| [choosing-instances](choosing-instances.md) | Which of several hosts a visitor tries, and how a call leaves one |
| [standby](standby.md) | Two hosts with one key, by an election that has since been replaced |
| [instances](instances.md) | Membership in place of that election: sharing, failing over and revoking |
| [revocation-leases](revocation-leases.md) | Why a stalled host cannot serve a revoked client, and why `allow` does not travel |
| [replace](replace.md) | Two processes on one state folder, and systemd |
| [health-checks](health-checks.md) | A health check that visitors cannot fail |
| [machine-faults](machine-faults.md) | Slow disks, stuck logs, truncated stores, a relay's memory and packets that vanish |
| [watching-a-network](watching-a-network.md) | Load that shows no guard, test visits, and alerts |
| [running-a-host](running-a-host.md) | Metrics, allowed clients and offline keys |
| [only-revoke-travels](only-revoke-travels.md) | Revocations that no clock or file orders |
| [dial-window](dial-window.md) | How many connections a host opens to a backend at once |
| [resumes-first](resumes-first.md) | Joining resumes ahead of new visitors |
| [stored-points](stored-points.md) | A service that keeps its points through a restart, and clients that rest |
| [revocation-notes](revocation-notes.md) | Keeping a revocation for four hours with no host running |

## Commands

| File | Subject |
|---|---|
| [commands-and-testnet](commands-and-testnet.md) | Flags, configuration files and the local network |
| [browser-and-connect](browser-and-connect.md) | Letting a browser and ssh in |
| [names](names.md) | Who signs a list of names, when it is fetched, and what a browser does with a name |
| [files-and-http](files-and-http.md) | `share` and `receive`, and the HTTP library |
| [tip-drop-and-start-page](tip-drop-and-start-page.md) | A source with no terminal: the launcher, true progress, a network in a package, and the mirror |
| [share-downloaders](share-downloaders.md) | What download programs send, and why a version is in the link |
| [running-any-program](running-any-program.md) | Catching every connection and name of a program, and whose keys a caller gets |
| [operating-a-network](operating-a-network.md) | Votes, restarts and the package |
| [library](library.md) | A C interface that is hard to misuse, its speed, and keys for any number of contacts |
| [new-address](new-address.md) | How a node learns that its machine has moved |
| [relay-address](relay-address.md) | How a relay at home learns its address from the authorities |
| [sleep](sleep.md) | Stopping a node's clock, and a host with no pulse |
| [idle](idle.md) | The floors of an unused node's traffic and wake-ups, and the designs that came near them |
| [manual](manual.md) | What the manual keeps, and where the rest went |
| [corner-cases](corner-cases.md) | What the commands do in cases that the manual leaves out |

## Checks

| File | Subject |
|---|---|
| [baseline](baseline.md) | The commit that later versions are measured against |
| [release-figures](release-figures.md) | How 0.5.0 and 0.4.0 were measured, with every run, and what the benchmarks and their checker had got wrong |
| [earlier-figures](earlier-figures.md) | The benchmarks' results for earlier releases and builds. [results-0.4.1/](results-0.4.1/) has the manual's seven pages of results as they last stood |
| [pitfalls](pitfalls.md) | Known hazards, and what we do about each |
| [hostile-tests](hostile-tests.md) | Rogue relays and fuzzers, and what they found |
| [faults](faults.md) | The directory on real processes, under faults |
| [scale](scale.md) | Thousands of nodes in a process, and what broke |
| [tenth-with-slow-relays](tenth-with-slow-relays.md) | Whether 45 workers carry a tenth of the target |
| [fork-pacer](fork-pacer.md) | One class paces what an origin sends a guard that has refused it |
| [damped-lottery](damped-lottery.md) | A lottery that swings less, and why it is not in |
| [who-says-busy](who-says-busy.md) | One class says `busy`, and only of the host's own resources |
| [late-resumes](late-resumes.md) | Why an overload reset streams, and resumes that outlast a queue |
| [skipped-counts](skipped-counts.md) | A restarted host counts its revisions from a clock, and names the counts that it skips |
| [bounds](bounds.md) | What bounds each queue and what ends it, and memory, files and traffic at ten times the load |
| [past-capacity-on-real-machines](past-capacity-on-real-machines.md) | 64 machines at seven times their capacity, before and after the cure |
| [whole-target-0.5.0](whole-target-0.5.0.md) | The whole target on 450 and 490 workers, with 2% of the relays throttled |
| [whole-target-0.5.1](whole-target-0.5.1.md) | The same after the work on its tail, with each slow visit traced |
| [where-the-time-goes](where-the-time-goes.md) | A visit's steps and the machines' time, beside the limit |
| [slow-visits-by-position](slow-visits-by-position.md) | Recording a slow visit's relays, with nothing logged at any relay |
| [silent-introductions](silent-introductions.md) | Which introductions still have no answer, and a point that lags |
| [whole-target-0.4.1](whole-target-0.4.1.md) | 609 machines: it held, and one slow machine cost the goals |
| [simulation](simulation.md) | The whole network from a seed: where to cut, many threads, causes, and how true it is |
| [code-reading](code-reading.md) | Model-written readings of the code, against the protocol and the libraries' manuals |
| [second-reading](second-reading.md) | Pins, forks, handshakes, `run` and the replaced fault tests, read by one who wrote none of them |
| [loosened-tests](loosened-tests.md) | Tests, checkers and promises that were changed, and whether each is as strict |
| [changed-tests-0.5.0](changed-tests-0.5.0.md) | A second reading of each test that changed after 0.4.1 |
| [planted-faults](planted-faults.md) | Forty slips chosen without reading the tests, and the eleven that survived |
| [outside-check](outside-check.md) | Every promise, judged from a record of real daemons under faults |
| [outside-check-0.5.0](outside-check-0.5.0.md) | A second checker with 58 rules, its runs on this release, and what became of each earlier promise |
| [steering-guards](steering-guards.md) | An outside attempt to move or find a guard by load and by late signals, and new parts tried in pairs |
| [testers-0.5.0-release](testers-0.5.0-release.md) | That release's new parts in pairs, a loaded upgrade from 0.4.1, and the earlier bugs' scripts |
| [rig-runs-of-0.5.0](rig-runs-of-0.5.0.md) | `promises`, `storm`, `churn`, the soak, ThreadSanitizer and the fuzzers |
| [rig-runs-of-0.4.1](rig-runs-of-0.4.1.md) | The rig's scenarios on that release, and what each showed |
| [soak](soak.md) | An hour of churn, and what kept growing |
| [rig](rig.md) | One harness for real processes in place of seven, and shaped packets |
| [ci-time](ci-time.md) | Where CI spent its time |
| [rare-failures](rare-failures.md) | Finding the tests that fail once in fifty runs |
| [sockets-against-documentation](sockets-against-documentation.md) | Our uses of sock_diag, TCP and `SCM_RIGHTS`, beside the manual pages |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes of 0.3.0 cost a visit |
| [cost-of-0.4.1](cost-of-0.4.1.md) | What those of 0.4.1 cost, through each interface |
| [audit-0.5.0](audit-0.5.0.md) | What became of each loss and wrong answer of 0.4.1, and the lines that their cures took |
| [outcomes-of-0.4.1](outcomes-of-0.4.1.md) | What became of each fault that 0.4.0 admitted |
| [cost-of-0.5.1](cost-of-0.5.1.md) | What the fixes since 0.5.0 cost a visit, through each interface |
| [testers-0.5.1](testers-0.5.1.md) | What model testers found in 0.5.0 and in its fixes, and their reading of the changed tests |
