# Names

## The problem

Nobody can remember 56 characters, and a newsroom that changes its address has no way to bring its readers along. A lookup service
would see which name each reader wants, and a global registry needs somebody to say who owns "times". So names are local to a client, and lists are fetched whole.

Nothing here is on the path of a visit by address, but for one split of the host's text. The options below were weighed by reading and by
reasoning. Only the chosen one of each was built, so there are no figures to compare.

## Who signs a list

| Option | A thief who seizes a host with signing keys | Cost |
|---|---|---|
| No signature: the session proves the service | Redirects every follower, for as long as it has the address | None |
| The period's signing key, ranked by generation and then serial | Redirects every follower until the owner supersedes and each has fetched again | The list needs a certificate, expires with it, and must be signed again by the host. Generations are offset for each period so that directories cannot link them, and a follower would have to compare them across periods |
| **The identity key** | Can sign nothing. It can withhold the list, or replay an old one to a new follower | A trip to the vault for each change |

The first plan was the second row, with a rule for a thief's list at the highest serial. That question goes away if the thief cannot sign. A list changes
when an address does, which means a trip to the vault anyway.

If the identity key itself is stolen, no serial helps. The owner retires the address, and a follower that meets the retirement drops the list and never fetches it again, since the notice
is not published for ever and the thief's next list would otherwise win.

The serial is the time, so a lost state folder does no harm. A vault's clock is often wrong, and one fast signing would make every later list "older" with no sign at the publisher.
So the last serial is noted too. Reading it from `--out` was the first idea, but the guide has people erase the stick.

## How it is served

| Option | For | Against |
|---|---|---|
| In the descriptor | No stream | A full descriptor has no byte to spare, and directories would see its size |
| A port that the host answers itself | Needs no web server | A service with a built-in port runs on one loop. Each host needs the file and a reload, and a port number is taken from every service |
| **A file on the site** | No new code in a host. Copying the file is the whole update | Needs a web server on port 80 |

There is no `If-None-Match`: an ETag would be a cookie. 64 KiB an hour is the most that a list costs, and one of ten names is about 500 bytes.

## When it is fetched

A fetch on a miss, or when a used entry is stale, tells the publisher that a reader is about to visit, and lets any web page cause a fetch. So the resolver is a `const` function of a
store that does not know the follower. `ListFollower.FetchesAtTheSameTimesWhateverNamesAreUsed` would catch a change of that.

Keeping the next fetch's time across restarts was rejected twice over. It writes to the disk when the client last ran. And a reader who only uses `browse` has a client for minutes,
so would go by a list that is months old, and reach the seized address that the update was meant to replace. So each start fetches, and `browse` waits for that fetch.
The publisher thus sees a fetch just before such a reader's visit, whichever name it is for.

## Browsers

A browser keys cookies, storage and service workers by the name. That gives three faults: a name that moves takes the old site's cookies to the new one, and leaves the old site's scripts
able to read the new one; all names of a list are one "site", and can share cookies through `Domain=paper.lantern`; and a page can try names to see which the reader has.

| Option | Why not |
|---|---|
| Always redirect a name to its address | The address bar shows 56 characters again, a reload never follows an update, and `curl` needs `-L` |
| Rewrite `Host` to the address | `Origin` and `Referer` still have the name, and sites compare those with `Host` |
| Drop `Cookie` after a change, or send `Clear-Site-Data` | Scripts read cookies and storage by themselves, and a page that is open keeps running |
| Refuse cross-site requests by `Referer` or `Sec-Fetch-Site` | A page can suppress the first. The second goes only to origins that the browser trusts, and a `CONNECT` has neither |
| Keep a name's first address for the life of a window | The reader goes on talking to the address that was withdrawn |
| **A window knows one list, and passes a request by name only to the address that it was opened for** | Chosen. Any other is redirected to its address, which is another origin |

The command holds that first address, not the client, so a restart of the client does not rebind the window. A browser of one's own on the shared proxy has no start or end that we can see, and gets none of this.

## `run`

Giving every well-formed name a made-up IP address, and resolving at the connect, needs no question to the client. But an unknown name would then resolve, and one IP address could come to lead to
another service, which [was a bug once](bugs/client/resolve-wrong-service.md). So the name server asks the client, and answers with the service's own number and no time to live.
While no client runs it does not answer, since a mail server bounces a message on "no such name".

## The disk

A client key's file is named by a salted hash, which works since the visitor supplies the address each time. A name could likewise be hashed, and its address sealed under it. But names are
dictionary words, `name list` could not work, and a publisher's address must be read with no input at all. Sealing under a key in the same folder hides nothing from whoever has the folder.
So the file is plain, lies in `keys/` with the other secrets, and the docs say so. It is not written by a lookup or by an unchanged fetch.

## Checks

Six faults were planted, one at a time: no check of the signature, none of the serial, names for every user, a window that knows every name, one that passes a moved name on, and one that does not wait for its list.
The end-to-end tests first caught four. Chromium's probe for another name never arrived even when it was allowed, probably as mixed content, and on loopback the list always came before the browser had started.
With curl as the prober and a publisher that takes a second, they catch all six.

One run each, on a loaded machine with 16 relays on loopback and periods of 60 s:

| | |
|---|---|
| `name follow`, 1,000 names in 65,075 bytes | 38 ms |
| An update, with no command (gaps of 7.5 to 22.5 s) | 13 s |
| 50 lookups at once inside `run`, with their processes | 123 ms |

The browser's test also passed once with Firefox in place of Chromium.

## Left out

The library takes only addresses. Its node has no control socket by which names could be added, and an application has its own contacts.
