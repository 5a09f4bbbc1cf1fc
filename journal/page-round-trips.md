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

The goals were 2.5 and 1.5 s. Firefox misses the first by 0.5 s. Chromium is at its floor, since it makes six requests to a site at a time. We found no switch for that in version 156,
and [the ways round it](truthful-replies.md#a-page-of-30-images) need TLS or a proxy script.

## Beside other users' transfers

[The shorter queue](delay-window.md) does nothing for a stranger's visit. Simulated, with ten downloads from four hosts on 10 Mbit/s, a small visit's p99 was 2.33, 2.88 and 2.53 s, and is 2.07, 2.94 and 2.50.
Our guess is that it waits in the queue that TCP builds in the host's modem, which only the link could shorten.

On the relays of `lines`, halved and simulated with cubic, 1 MiB's median on four seeds was 9.5, 10.1, 12.1 and 9.4 s, and is 9.6, 9.6, 10.7 and 11.3. That of 4 MiB was 25, 35, 27 and 28 s, and is 25, 29, 29 and 23.
With all of them and few downloads, one seed of three finished 13 downloads where the old window finished 33, which we did not trace. The rig's `lines` was not run.
