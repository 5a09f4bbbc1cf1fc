# Three statements about the directory disagreed with others

**Found by** a model that listed the promises.

**How it showed.** One page owed a fetch with k−1 seats out, and another only with k sure. One said that a restarted
seat blocks no fetch while the authorities are down. And `--storage` was called the most that a relay keeps, though
catching up passes it.

**Cause.** The pages were written at different times. The first two gaps are [known-a4](../directory/known-a4.md).

**Fix.** The protocol's page now gives the main promise, and says what a restarted seat costs. `--storage` is
described as the point at which a relay refuses new descriptors. Holding catching up to it would leave a full seat
unsure for good after a crash, so that whoever filled an arc could make its acknowledged descriptors unfetchable.

**Cost.** A relay can keep more than `--storage`, up to the limit of its file.

**Test.** Those of known-a4.
