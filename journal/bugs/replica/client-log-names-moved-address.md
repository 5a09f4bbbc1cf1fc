# A client's log held a site's new address

**Found by** a model tester.

**How it showed.** A `--forward` to a service that was retired with `--moved-to` logged that address.

**Cause.** The forward logged the whole message, as `connect` shows it.

**Fix.** A daemon's forwards log only the error's meaning and advice.

**Test.** `test_a_clients_log_does_not_name_where_a_service_has_moved`.
