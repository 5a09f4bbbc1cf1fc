# The guide's mirror corrupted resumed downloads, and changed other sites' links

**Found by** a model tester.

**How it showed.** `curl -C -` exited 0 with 3,577 of 5,000 records. `www.example.org.uk` became `ADDRESS.lantern.uk`, which a stranger can own, and a link to an archive got the mirror's address inside it. Feeds in `text/xml` kept their links. Readers got 502 for good once the site had moved, 502 for a 5 kB header, and 413 for a 2 MB form.

**Cause.** `Range` went to the site, whose offsets are those before links change. `sub_filter` matches a prefix anywhere. An `upstream` is looked up once. The limits were nginx's defaults.

**Fix.** nginx fetches whole files, and cuts ranges itself from those that it leaves unchanged. Earlier `sub_filter` lines map a name that goes on with a dot or a dash, and a link inside a path, to themselves. Listing every character that may end a name was rejected: it takes 90 lines, and each one that is missed sends a reader to the ordinary site. Names are looked up by `resolver`, and the limits are raised.

**Cost.** A seek in a large file makes the mirror fetch it from its start. A name that is the site's with more letters needs a line of its own.

**Test.** The last four tests of `test_guide_mirror.py`. Those for resuming, links and sizes failed with the earlier settings. The one for a move was not run on them, since it needs a resolver, but the finder's script was.
