# Churn undoes vanguards

**Found by** a model, with `tools/vanguards/odds` (a9).

**How it showed.** If 5% of relays leave each hour, an attacker with 5% of the weight is a vanguard in a median of 1.1 days, not 17.

**Cause.** A vanguard that has left is replaced, and each draw is a chance.

**Open.** Drawing only long-lived relays makes it worse under that churn. Any relay is as likely to leave as any other, so an old one
lasts no longer and the draws are as many. But only 30% of honest relays are a day old and 9% two days, while an attacker's all stay:
each further day of age that is asked for more than trebles its odds. Fewer draws are no cure either: four vanguards lose
nearly five a day, so a host that drew fewer would be offline. Only relays that stay up help, and the authorities can approve those alone.

That is so for any mix of lifetimes. Let relay *i* have weight *wᵢ*, and last for *tᵢ* on average once it is pinned. In the long run one place draws
an attacker of weight *a* at the rate *a* / Σ *wᵢtᵢ*, summed over the relays that may be drawn. A least age takes honest relays out of that sum and leaves *a*,
so it can only raise the rate: a pin that leaves early is replaced until one stays, and that already favours the long-lived. All that it costs the attacker is one wait, as probation does.

**Test.** Expected to fail: `PathTest.ChurnCanDrawNewVanguardsEveryDay`.
