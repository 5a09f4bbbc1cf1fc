# A source who mistyped an address's ending was told to use another browser

**Found by** a model tester who played a source.

**How it showed.** `ADDRESS.lantren`, or an address with no ending, gave `not_lantern`: "Use another browser". That browser would give the address to DNS or a search engine.

**Cause.** Any host that did not end in `.lantern` counted as an ordinary site.

**Fix.** `is_near_miss` takes a host for a mistyped address if it has 28 letters and digits in a row, an ending within two slips of `lantern`, or that word after any other.
Every proxy, the library and the start page then say `bad_address`, whose advice now warns against other browsers and searches. No rule can know a name such as `tips.paper`, so the advice of `not_lantern` begins with the same warning.

**Cost.** An ordinary host with a long label, or one that ends in a word like `eastern`, is called mistyped. It is refused either way.

**Test.** `NamesInProxies.NobodyWhoMistypesAnEndingIsSentToAnotherBrowser`, with 22 slips, and `StartPageTest.AWrongEndingIsCalledMistyped`.
