# Where a visit's time goes, on real machines

**The question.** At a tenth of the target the p99 is 2.8 s, and four fifths of the slow visits meet no slow guard. In which step do they wait, and are the machines busy or waiting?
One machine cannot say: the tenth takes about 100 cores, and the whole 1,000.
