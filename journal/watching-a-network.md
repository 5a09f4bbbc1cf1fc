# Showing operators their network

**The problem.** A volunteer whose relay carried nothing saw `healthy: yes`, and no reason. Founders had six metrics, and none said whether a visit worked or the network was full.
But load is the figure that an attacker wants: flood a service, and see which guard gets busy.

## Load

Only the last row was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Every relay reports, and metrics have only the sum | One hostile authority has each guard's |
| Every relay reports a rounded total for the day | A longer flood still shows, and an alert comes a day late |
| Secret shares among the authorities, with noise | A new protocol, in which one liar spoils the sum |
| Only visible relays report | Every visit crosses them, they are drawn with no regard to pins, and the classes are kept at equal weight. So their share in use stands for the guards' too |

It cannot show that guards alone are full. Test visits would, by their waits.

## Test visits

They use the product's own client and host, so they fail when users do. The measuring downloads would not have served: they touch no directory and no introduction point.
The pair keeps its guards until the authority restarts. New guards for each visit would sample the network better, but would also time every guard in turn, which is the scan that we do not want to ship.

## What a relay is told

The reason that a relay has no role comes from `first_lack`, the function by which authorities grant one, so the two cannot disagree.

## Testing the queries

A real Prometheus scrapes real daemons, and every query must give data. An alert that is not firing gives none, just as one with a wrong label does, so the test adds `bool` to each comparison.
Its first form passed once and then failed: Debian's Prometheus stores under `/var/lib` unless told otherwise, so runs shared a database. The dashboard has not been opened in Grafana.
