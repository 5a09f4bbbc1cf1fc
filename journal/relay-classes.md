# Two classes of relay, and what a stranger may be

## The problem

Two findings on 0.1.0 had one cause: any relay could be anything.

- A guard was also its own user's seat or introduction point in 262 of 1,500 cold visits on 24
  relays, and could then name the address. Keeping the guard out of those places is no cure, since
  the relay that never appears is the guard.
- Anyone was admitted, with 8 relays at an address and five times the default weight each. Against 12
  ordinary relays, two machines had 87% of all paths. `test_admission.py` on 0.1.0 shows all 16 of
  them as guards and directories after probation.

This entry is about who gets which class and weight. How paths use them is elsewhere.

## Three groups, not two classes and two colours

Two thirds of the weight must be pinnable, balanced by colour. That is the same as three groups of
equal weight: amber, blue and visible. One rule, "join the lightest group that your relatives allow",
then replaces a class rule and a colour rule. Colour used to be drawn at listing, among all relays,
which says nothing about its balance among the guards.

| Option | What was wrong, or right |
|---|---|
| Weight alone | 12 equal relays give 4 visible ones, and an arc has 5 seats |
| Class each founder as it checks in | The first relay has nobody to be compared with, so "too slow" and the order of arrival decide |
| Class all founders at the opening, heaviest first | The least numbers are filled with the heaviest relays, so the visible class gets half of them and not a third |
| **The same, lightest first** | Slow relays fill the visible class's least number, and the heavy ones balance the weight |

Only the last was built; the others were worked through on paper. With 3,000 relays of random weight
in 2,500 subnets it takes 3.5 ms, and gives 1,904 pinnable relays with 66.6% of the classed weight.
Three have relatives in two groups, and stay middles.

"Too slow to be a guard" is 1,000 kB/s, but never more than the eighth fastest relay. A fixed floor
would keep a network of small relays from opening. Half the median was the first idea, but where half
the relays are under 5 Mbit/s it lets in guards of 2.5, and those lost whole runs in the study.

The same classifier migrates a roster of 0.1.0. There a relay may only keep its colour or become
visible, because origins store their guards by colour.

## Strangers

A relay that is not approved gets no class at all. It could have been a rendezvous point without
harm to the letter of the rule, but a fourth kind of relay was not worth it.

The cap is a fifth of the *middles'* weight. A fifth of all weight was the first reading, and is
wrong: only a third of the classed weight is visible, so strangers would have had 43% of the middles,
and a middle is where a vanguard is found.

Caps are worked out by each node and not published. Published, each stranger that joins would rewrite
every other stranger's line, for every client. The price is 0.9 ms for each new roster of 3,000 relays.

Operators, IPv4 subnets and IPv6 subnets are capped one after another, until the cuts settle. One pass
is not enough: a family at 2% beside two subnets at 48% each has 32% once those are cut. Joining all
relatives into one group would need one pass, but a stranger could then tie honest subnets together
with one family name, and have them cut as one.

Two holes turned up on the way, and have tests:

- An authority marks nothing down while it misses a third of the relays. Strangers could cause that at
  will, by falling silent together. Only relays with a role count now.
- A founder that was down for two periods was dropped, and came back a stranger. Its class now stays
  behind in a ruling. Treating founders as approved was simpler, but `admit approved` would then have
  kept unknown founders in, without a word.
