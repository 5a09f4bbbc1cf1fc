# On Windows, the browser's profile could stay on the disk

**Found by** two model testers: one under wine, and one by reading.

**How it showed.** One read-only file kept the whole profile, with the site's address, even past the next `browse`. By Microsoft's documents, so would a shutdown with the window open.

**Cause.** `remove_all` stops at the first file that Windows will not delete. And a program that uses `user32.dll` hears of a shutdown only through a window, and `browse` had none.

**Fix.** Each file is made writable and deleted, whatever became of the last. A hidden window ends the browser and erases the profile before it answers `WM_ENDSESSION`.

**Unproven.** The test sends that message itself, under wine. No real shutdown was tried.

**Test.** `test_windows.py::test_a_profile_goes_with_its_read_only_files`.
