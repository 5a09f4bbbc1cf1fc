# `chat.py < FILE` ended in a traceback

**Found by** a model tester.

**How it showed.** It raised `ValueError` once the call was made.

**Cause.** asyncio's pipe transport takes no regular file.

**Fix.** The example reads a file directly.

**Test.** The chat examples' test in `test_package.py`.
