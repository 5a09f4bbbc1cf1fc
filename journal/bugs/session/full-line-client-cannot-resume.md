# A client with many downloads on a thin line loses streams after a short outage

**Found by** a model tester.

**How it showed.** A client on 600 kbit/s had 30 downloads and 6 chats, each in its own session. Its line was down for 20 s, and came back with a new address. 21 to 23 downloads and 2 to 6 chats were reset, in 3 runs of 3. After 10 s, 6 downloads were. With idle streams none was. 0.5.0 does the same.

**Cause, as inferred.** Each host that has resumed sends its whole flight again, and fills the line, so the other sessions' resumes wait behind those until their 45 s are over.

**Open.** No attempt has been made yet. The sender is the host, which cannot know of the client's other sessions, so it would have to start slowly after every resume.

**Test.** None yet.
