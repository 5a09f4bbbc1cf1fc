# Recording a slow visit's relays

**The problem.** At 0.5.0 a quarter of the whole target's slow visits were blamed on "none of these", since the rig knew only their guards. No relay may log a path, and a machine's log may have 134 kB.
Only a client knows that a visit was slow, and only its host knows half of its relays.

| Option | Why not |
|---|---|
| Hosts log every join, and the report matches cookies | The most popular host has about 80,000, which is several times its log |
| Hosts log the joins that they find slow | They cannot see a slow request, or a slow way to the point |
| The client's crowd tells the host's which to log | The popular host's log is again the largest |
| **The client's crowd asks the host's, and logs both halves** | Chosen. It costs two datagrams for each visit that is sampled |

- **Each slice is sampled,** since a crowd on a full machine had 3,000 slow visits where the mean was 400. With made-up rows among 3,000 relays, 400 slow visits take 29 kB, and the most is 40. Tighter packing saved 22% of a small run's log. The report takes about 30 s more at full size, going by a tenth of those rows.
- **Quick visits are sampled too.** With 5% of the machines full, half of all visits cross one, so to have met one proves little.
- **Only first tries are blamed by position.** A slow visit hedges, and so meets more relays whatever made it slow.

A crowd's extra CPU was not measured. It is a few dozen small allocations for a visit that costs it 6 to 9 ms.
Two visits of one client that overlap get each other's relays. A call on a session that was already open has none.
