# Learning of a new address

**Problem.** A laptop that changed its address kept links that were dead without a sign. A third of its streams stood still for 14 s, unless somebody ran `network changed`.

| Option | Why not |
|---|---|
| Redial at every notice from the kernel | A container that starts, or a router's next route, would cut a host's every link |
| Redial when a link's own address has gone | A VPN that comes up leaves the old address in place, and a transport's links are on loopback |
| Read the notices, to see which route changed | That repeats the kernel's own lookup, with its rules and metrics |
| **At any notice, ask from which address each peer would now be reached** | Built, as `MoveWatch`. The question is a `connect` on a datagram socket, which sends nothing |

A lost way does nothing until there is one again, so a Wi-Fi that drops for a second keeps its links. If it comes back with the same address, which two homes' routers often give, the node only checks its guards at once.

A wake needed nothing: the loop's alarm is on `CLOCK_BOOTTIME`, so it fires as the machine resumes. No real suspend was tried.

**Result.** `new-address-unnoticed.py`, on real processes with 50 ms links and a loaded machine, one run: 30 answers with a median of 1.4 s, and none over 8 s.

**Privacy.** It does what `network changed` did, so it draws no guard, and past the guard it looks like any resume. Whoever hands out addresses can force a redial, as they already could by dropping packets.

**Cost.** A new temporary IPv6 address is a move too, so about once a day such a machine's streams resume. A sleeping node is woken by a notice, and sets one timer.
