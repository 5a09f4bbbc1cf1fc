# `reload` accepted a new proxy, and the host went on dialling directly

**Found by** the model testers for privacy and for the operator's tools.

**How it showed.** `reload` exited 0. When its links next broke, the host dialled its guards from its own
address.

**Cause.** A reload read the services, and ignored every other setting.

**Fix.** `Arguments::reread` takes the options that may change, and refuses a change to any other, so a new
option is refused by default. Those that may change have one reader for the start and the reload. The network
file must still name the same network.

**Cost.** A file that changes such a setting cannot be reloaded until the host is restarted.

**Test.** `test_host_settings.py::test_a_reload_refuses_what_it_would_not_apply`.
