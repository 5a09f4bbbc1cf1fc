# `run` logged "the stream was cut" after a good TLS exchange

**Found by** a model tester who tried the fixes, as a lead.

**How it showed.** The request was read and answered, and `run` exited 0, but warned that data may be missing.

**Cause.** One side's closing alert met a closed socket, which answers with a reset. Every reset was logged.

**Fix.** `run` logs a cut only if a receipt is missing, or the program still awaits bytes.

**Cost.** A download that the program gives up is no longer logged either.

**Test.** `test_run_alerts.py::test_run_logs_no_cut_when_only_an_alert_meets_a_close`.
