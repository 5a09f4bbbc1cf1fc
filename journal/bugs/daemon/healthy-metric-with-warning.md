# `lanternhouse_healthy` was 1 beside a warning

**Found by** the model tester for operators.

**How it showed.** A host that had lost its guards warned in `status`, and the metric was 1.

**Cause.** The metric copied `healthy`, which leaves out the host's own warning.

**Fix.** The metric counts it, as its description says. `status --check` still passes, since the host works.

**Cost.** The metric stays 0 until that host is restarted.

**Test.** `test_node_health.py::test_the_healthy_metric_counts_a_warning`.

**Later.** A standby that is set up by the guide has an old key and new guards on purpose, and so its metric was 0. It still logs that, but its `status` has it as `note`,
which the metric leaves out: `test_node_health.py::test_a_standby_with_guards_of_its_own_is_healthy_in_its_metrics_too`.

The guide's second host also shares a service, and so still tripped the alert. A host that shares now has the `note` too, once it has heard from another host. A lone one keeps the warning. The same two tests cover both.
