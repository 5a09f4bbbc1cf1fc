# When every guard is silent

A node hears of the roster only from its guards, and replaces a guard only on the roster's word. If all six leave while it is off, it is stuck until it asks someone else.
With 5% of the relays leaving each hour, that is ordinary use (calculated):

| Off for | Relays left | All six guards gone | Tries to find one alive: mean, p90 |
|---|---|---|---|
| One day | 29% | 13% | 3.4, 7 |
| Two days | 8.5% | 59% | 12, 26 |
| Three days | 2.5% | 86% | 40, 92 |

Release 0.3.0 waited 3 to 6 minutes. It then drew one relay at random for each pass over its guards, which takes 24 s if they drop packets.

## Options

All but the last were weighed on paper.

| Option | Why not |
|---|---|
| Only shorten the wait | Twelve passes are still five minutes. And each outage draws afresh, so a line that often fails meets every relay in time |
| Ask an authority | It would see most clients every few days |
| One outsider every 250 ms | The usual silence is the client's own line. With dials always under way, an outsider races the guards whenever that comes back |
| Doubling gaps | Right for an outage, where the first outsider is alive. After two days the twelfth try would come hours later |
| Ask an outsider when the guards' dials have timed out | A line that returns in any of the next 4 s shows the client to the outsider alone. With a head start, each of the outsider's three SYNs follows one to the guards, which leaves 1.5 s at most |
| **Doubling gaps for each relay that is likely to be alive** | Chosen |

The roster's age says how many of its relays make one that is alive: e^(age / 20 hours), up to 16. So whatever the absence, live outsiders are dialled at the same rate: the first at once, and the next
after 2, 4 and 8 s. [Earlier](bugs/guard/away-three-days-no-way-in.md) the age was ruled out, since a wrong clock would cancel the wait. Here it changes only how soon the same relays are asked.

The order is a draw by weight with a fixed secret, so splitting a relay into many gains nothing, and a relay that leaves moves no other. It ends at 32. After that, 6% of two-day absences and
45% of three-day ones have found nobody, and ask an authority, as a first start may.

## What a hostile local network gains

It knows the client's address and its guards already. It can block those, and let through only relays of its own. Say that it has a part f of the pinnable weight.

| It can | In 0.3.0 | Now |
|---|---|---|
| Have the client speak to its relay | Surely, after 3 to 6 minutes and 1/f draws: about 15 minutes for 5%, and an hour for 1% | With a chance of 1 − (1 − f)^32, for good: 81% for 5%, and 28% for 1%. With a fresh roster five are asked in the first minute, so 23% and 5% by then |
| Learn from that | The roster's height, so about when the client was last online | The same. If a visit cut an idle client's wait short, also that one is waiting |
| Know the device again elsewhere | By its guards, until they have left | By its outsiders too. They leave as fast, but there are more: the last of 38 lasts about 85 hours, and the last of 6 about 49 |
| Have a guard replaced | Only by a signed roster that says it has left | The same |
| Choose among the rosters signed since | Yes | Yes. Each draw is by weight, and the allowance runs by signed time, so the client draws no more than if it had stayed on |

So an attacker who has only a minute gains the most, and a patient one loses its certainty. Neither becomes a guard by being asked: guards are drawn apart from this order.
The price falls on honest outages too, which can now show the address to one of the first few relays of the order. Those see no visit, and while the hidden half lasts they will never be this client's vanguards.

A host is different. Its service comes back seconds after the answer, and the outsider can watch for that. So it keeps a random wait of hours, which parts the request from the moment when the service went down.
`rejoin` lifts that for 50 s only, or a command that was given while the line was down would still be dialling when it came back.

## A restart of all relays

Then 1.5 million clients lose their guards at once, and none needs an outsider. So a client that heard in the last five minutes first waits out the spread over which idle clients dial again,
which is 2 to 3 minutes from 80 relays on. Only one with a visit waiting goes ahead. A client that was off or asleep is not part of that crowd.

## What went wrong

- The first outsider had no head start: the guards' tries joined dials that were about to fail. A test of every dial found a guard untried for 5.5 s.
- Guards that carry circuits but give no roster counted as silent. In an overloaded network every client would have added seven dials. An open link now earns 3 minutes.
- The outsider that confirmed the time was always asked again. But one that replays the entries from when the client went off confirms it too, and so could keep the client offline for good.
  The search now moves on if no guard answers and the wall clock is a minute ahead. A client with a fast clock and blocked guards therefore meets more of its 32.
- `share` took up a host's wait at the outsider's answer, and was stuck for hours if that roster still listed its guards. Its address is unknown until a guard answers.

## Figures

100 relays on loopback, at a load of 100 on 26 cores. Twenty clients were off for two days, in which 91 relays were replaced, and their ports dropped all packets. One run.

| Clients | Seconds from the start to the answer of a first visit |
|---|---|
| 14 with no guard left | 10.7 to 15.1 |
| 6 with one to three left | 4.1 to 6.4 |

Most of the 10.7 s is the guards' time to answer: 4 s for the two in use, a wait of 2 to 3 s, and up to 4 s for all six. A restart of all relays has only a unit test, with one client.
