# A tip drop, and a start page

**The problem.** Tried as a new user would, a source needed a terminal, a compiler, a `network.toml` and `curl -T`. `receive` lost its address at each start, and its form had no message.

## The start page

`browse` tells its browser at the start to trust one site as it does HTTPS, and its door knows one name. A start page does not know the site yet.

| Option | Why not, or why |
|---|---|
| One browser, which the page redirects to the site | The site would lack a secure context, since neither browser can be told later. It would share a profile and a door with every other site, and could navigate to the start page |
| Restart the browser once the address is known | One window, but the page is gone for a second address, and a mistake in the first has nowhere to be shown |
| A native window | A toolkit for each system, and none of it shared |
| **A browser whose only proxy is the page, and a `browse` for each address** | Chosen. No site ever runs in that browser, so there is no boundary inside it to get right. It costs a second browser's memory and start |

These were reasoned, and only the last was built. An unconfined page's port is open to the user's ordinary browser, so the page answers only requests
that name a whole URL, which no page can make a browser send to a server. The form's action is a secret besides.

Progress is a frame with `Refresh`, so it needs no script and leaves what is being typed. The fingerprint comes from the client's `status`: the first draft read the file, which is wrong if a client was already running on another.

Failures go to the page when there is a browser, since a package with no network is also the one that does not recommend `zenity`. Only what stops a browser needs the dialog.

Pasting: the first draft removed all white space, which changed `browse 'ADDRESS/a b'`. Now only line breaks leave a path. A browser turns those into spaces in a one-line field, so the page turns them back.
The last line of a wrapped address is short enough to be a valid name, so the page asks the client before it opens a window.

## The drop

- **Progress.** A browser's upload events count what it has given to the proxy on loopback, whose buffers take megabytes at once. So the script polls the receiver with a random ticket.
  The test holds the receiver in the middle of a 1 MB file, and the page shows under 60%.
- **`maxlength`** cuts a pasted text without a word, so the limit is checked by the script and the server.
- **One tip's parts** share a prefix. A folder for each would have needed its own durable creation and clean-up, and would have moved the files of 0.4.1's users.
- **`inbox` as a kind of backend in `serve`** would give a drop several hosts and `--replace`. `receive` was kept apart so that strangers' uploads have their own user and guards. A restart therefore cuts uploads, and the page says so to their senders.
- The unit discards standard output, or the journal would hold each tip's name and time.

## The network in a package

It is `cpack -D`, and not a CMake option: a cached option would put the last founder's network into the next package. cpack 3.25 silently ignores `-DNAME=…` without the space,
and `file(INSTALL)` in a pre-build script adds `DESTDIR` again. Each gave a package that installed well and had no network, and only the test from the `.deb` showed it.

## The mirror

nginx cannot rewrite every host in a header, so the site's content policy is replaced, and only its nonce is carried over. The new policy is what stops escapes: `sub_filter` cannot see a URL that a script builds.
`Secure` stays on cookies, since removing it breaks `__Host-` and `SameSite=None`, and `browse` takes them.

## Tried by an outsider

A model tester with only the guides built all three packages from a local git URL in one run, of 18 minutes on ten busy cores.

| From | Result |
|---|---|
| The amd64 `.deb`, in a root with only Debian's essential packages and apt | The desktop entry opened Firefox on a real X server. A wrapped address, a message and a file arrived whole. A kill of the drop in mid-upload and a full disk each gave a true page, and the form kept its text |
| The `.zip`, under wine | A message and 9 MB arrived whole through its proxy. A private service refused, admitted and revoked it as on Linux |
| The arm64 `.deb`, under qemu | It left a message and a file |
| 74 variants of `network.toml`, `host.toml` and `receive.toml` | None was misread, and each refusal named its line or its cause |

It found [one fault](bugs/cli/pasted-address-unseen-marks.md). A `"` in a file's name is stored as the browser's `%22`, and nothing ever removes the `.incomplete-*` of a crash.
The block of `windows.md` and the `client.toml` in `servers.md` are not run from their pages, though tests do the same things.
