# A start with the clock a month ahead wiped the quota's count

**Found by** a model tester.

**How it showed.** The relay took the month for past, and could spend its quota twice.

**Cause.** The start's date came from the wall clock alone, and days outside the window were erased at once.

**Fix.** The last 64 days with a count are kept. Once network time is confirmed, it corrects a date that is a day or more ahead, and the days that were counted under it move back by as much. So a spent relay works until then, and leaves again.

**What failed.** At first the file's last day was trusted over network time. A model tester showed that a start of under 20 s stored the false day, and so wiped the count for good. Moving all false days to today instead would take a relay whose clock had long been ahead off the network for a month.

**Test.** `QuotaTest.AStartWithTheClockAheadWipesNothingOnceTheNetworkTellsTheDate` and the next two.
