# A page's round trips in each browser

    scripts/rig yardstick lanternhouse browse --relays 24 --set 'relay:--bandwidth 6MB/s'
    scripts/rig yardstick tor browse --relays 20

The page has 83 requests and 4.3 MB: a document, 6 sheets, 16 scripts, 4 fonts that the sheets name, and 56 images. The next page has new images. The backend counts requests in waves of 0.2 s.
Links take 50 ms, so a round trip is 0.36 s. The relays' limit stands in for a line of 50 Mbit/s. Our runs had four cores of a very busy machine. Tor's one run had shared cores, and no limit.

| Seconds | First page | Next page | Waves of the first |
|---|---|---|---|
| Firefox, before | 3.48, 3.95, 3.23 | 1.57, 1.95, 1.55 | 1, 22, 23, 13, 15, 9 |
| **With 128 connections to the proxy, not 32** | 3.05, 2.93, 3.22 | 1.52, 1.55, 1.48 | 1, 22, 25, 16, 17, 2 |
| And no `network.http.pacing.requests` | 3.57, 3.90 | 1.87, 1.78 | 1, 22, 60 |
| And no `rendering-critical-requests-prioritization` | 3.00, 3.65, 3.20 | 1.48, 1.87, 1.50 | 1, 78, 4 |
| Chromium | 6.23 | 4.02 | 1, then 6 at a time, 14 times |
| Tor, with Firefox; with Chromium | 10.9; 11.2 | 5.5; 5.6 | |

A next page takes either about 1.5 or about 1.85 s, whatever the settings, and we did not find why. So only the first change is taken: with no limit on the relays, it took the next page from 1.58 and 1.62 s to 1.38 in one run.
The third would also make sheets share a thin line with every image, and so delay the first paint.

## The floors

| | First page | Next page |
|---|---|---|
| The document's first byte | 0.94 s. It was 1.2 to 1.3 in a browser that had just started | 0.36 |
| Firefox | Two more round trips and 0.8 s of line: 2.5 | One more and 0.5 s: 1.25 |
| Chromium | 14 more: 6.0 | 10 more: 4.0 |

The goals were 2.5 and 1.5 s. Chromium was at its floor, since it makes six requests to a site at a time, and version 156 has no switch for that.

## Lifting those floors

| Chromium against a mock proxy that answers in 0.36 s | From the first byte to `load`, s | Waves |
|---|---|---|
| One proxy | 5.11 | 6 at a time, 14 times |
| **A proxy script that gives it 16 names** | 2.25 | 6, 57, 6, 6, 6, 1 |
| HTTP/2 to the proxy, which needs TLS and a pinned certificate | 2.26 | The same |

We had [turned the script down](truthful-replies.md#a-page-of-30-images), because Chromium dials by itself where a script fails, and for localhost. So only a confined browser gets it, and its resolver then knows only those 16 names.
The start page is at a name under `localhost`, and broke until it was given the fixed proxy again. Chromium's scheduler still takes what it ranks low six at a time: deferred scripts, and images that are out of view.
This page's images are all in view, so a long page gains less.

The second change is that `browse` has the client meet the site while the browser starts. That opens no stream. The benchmark's clock starts with the navigation, so the visit leaves it, but the reader's wait does shrink by as much.

| Seconds, in three runs by turns on four cores | First byte | First page | Next page |
|---|---|---|---|
| Firefox, before | 1.15, 1.22, 1.20 | 3.13, 3.15, 3.95 | 1.42, 1.45, 1.87 |
| With the early meeting | 0.58, 0.63, 0.63 | 2.25, 2.65, 2.57 | 1.45, 1.45, 1.45 |
| Chromium, before | 0.99, 1.01, 1.01 | 6.15, 6.17, 6.09 | 3.95, 3.98, 3.97 |
| With that and the script | 0.73, 0.68, 0.69 | 3.56, 3.61, 3.61 | 1.38, 1.39, 1.39 |

So the meeting gains 0.3 to 0.6 s, and the script 2.3 to 2.6. Firefox meets 2.5 s in one run of three. Chromium's floor is now the first byte and six round trips, or 2.9 s, and some of the line's 0.8 s.

## Beside other users' transfers

    scripts/rig run transfers

Eight small first visits a second go to four hosts on 8 Mbit/s, through 30 relays on 20 Mbit/s, beside six downloads and streams of which half are abandoned. Each row is one run on real processes, with guards of its own.

| | p50, s | p99, s | Packets dropped |
|---|---|---|---|
| With no transfers | 1.00 | 1.08 | 0 |
| As it is, in two builds | 1.49, 1.57 | 3.06, 3.58 | 12,791, 19,978 |
| Relays declare 85% of their lines | 1.24 | 2.31 | 5,227 |
| Relays keep their `--bandwidth`, and their lines have no limit | 1.11 | 1.80 | 51 |
| [Every link has a proxy's window](page-round-trips-link-window.patch), for a queue of 20 to 40 ms | 1.24 | 1.87 | 257 |

The goal of 1.5 s is missed. The wait is in the queues that TCP builds on full lines, where a quiet cell cannot pass: two thirds at relays, and the rest, we infer, at hosts. A session's window cannot drain them, since it must take them for others' traffic.
The link's window can, and moved as much. But it took 1 MiB's median on `lines` from 2.26 to 2.85 s, it costs a ping in every eighth of a window, and we did not try it beside other programs' TCP. So it is not taken.
The next try should leave a link unlimited until its own pings show a queue.

## `lines`

| Real processes with BBR, one run each | First byte of 1 KiB, p99 | 1 MiB, p50 |
|---|---|---|
| The goal: a third and a fifth of Tor's 7.1 and 10.0 s, which we did not measure again | 2.37 | 2.0 |
| Seed 1, on a very busy machine; seed 2, after the window allowed for held acknowledgements | 3.58; 3.01 | 2.57; 2.26 |
| Seed 2, with the link's window | 3.01 | 2.85 |
| The floor | 2.63, 2.79 | 2.1 |

Both goals are under their floors. The first floor is two simulated seeds with no loss and no transfers, where distance alone is left; with both, those seeds gave 2.82 and 2.99.
The second is the first byte's median of 1.2 s, and [TCP's ramp](pages-on-real-lines.md#the-rest) of 0.9 s.
