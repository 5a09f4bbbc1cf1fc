# What no answer of `share` can make a downloader do

**Found by** a model tester, in the journal. Each answer below was tried on a small test server, with Debian 12's programs.

## A true resume under the plain name gets 412

`curl -C -` and `wget -c` send only the length of what they hold. A part of this version and a part of an older one so give the same request, and can follow the same history.
An answer must therefore leave both right, or fail both. Over an older part:

| Answer | curl | wget |
|---|---|---|
| 206, with a `Digest` | Mixes, and exits 0 | Mixes, and exits 0 |
| A redirect to the version's link | Mixes, and exits 0 | Mixes, and exits 0 |
| 200, with the whole file | Exits 33 | Mixes, and exits 0 |
| 206, from byte 0 | Exits 33 | Asks again and again |

Neither ever rewrites or checks its part. So whatever completes the true resume mixes the other behind exit 0, and 412 stays.
The old expected failure that resumed the plain name cannot pass beside `test_a_part_is_resumed_and_an_older_copy_is_not`.

The [table of programs' names](../../share-downloaders.md#why-the-table-of-names-stays) stays for the same reason: a player's seek is that same request. An unknown program is refused the last part, which every resume needs.

## Odd names

lftp's `mirror` passed over `~x` in all seven spellings of its link: bare, after `./` and from the root, each with `~` and `%7E`, and as a whole URL. It sends no request for the file that could be failed.
Only another name would reach it, or an error for the whole folder.

`wget -r` saved `a%20b` as `a b`, with the right bytes, in both spellings and both locales.

None of these is a fault of `share`, so since 0.5.0 they are in [the guide](../../../docs/guides/files.md), and have no expected failure.
