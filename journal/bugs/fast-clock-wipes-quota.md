# A start with the clock a month ahead wiped the quota's count

**Found by** a model tester.

**How it showed.** The relay took the month for past, and could spend its quota twice.

**Cause.** The start's date came from the wall clock alone, and days outside the window were erased at once.

**Fix.** The last 64 days with a count are kept. Once network time is confirmed, it corrects a date that is a day or more ahead, and what was counted meanwhile goes to today. So a spent relay works until then, and leaves again.

**What failed.** At first the file's last day was trusted over network time. A model tester showed that a start of under 20 s stored the false day, and so wiped the count for good.

**Test.** `QuotaTest.AStartWithTheClockAheadWipesNothingOnceTheNetworkTellsTheDate` and the next.
