# A draining host's streams could not resume once its points had changed

**Found by** the model tester for streams.

**How it showed.** With `--drain 10m`, the three points were restarted in turn, and then the client's guards.
The stream was reset.

**Cause.** `PointSet` went on replacing points that failed, and the stopped publisher never listed the new
ones.

**Fix.** A service that winds down freezes its points: they are dialled again, and never replaced.

**Cost.** If all the relays of its points die for good, nothing can resume. Publishing new points would fight
the host that takes over.

**Test.** `test_winding_down.py::test_a_draining_host_keeps_the_points_that_its_streams_need`.
