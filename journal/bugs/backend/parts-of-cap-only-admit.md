# A service's part of a cap only admits visitors

**Found by** a model tester.

**How it showed.** Under 50 kB/s, 40 services each admitted a download, and a server that waits a minute cut 34 of them. With 600 services the host sent twice its cap. 0.5.0 admits 8, so this came with [the parts](cap-locks-out-ssh.md). And beside another service's 14 readers, a download got 11 kB/s of 200, where its part is 50.

**Cause, as read.** `BandwidthCap::Part::has_room` admits whenever the service's own clock is paid up, which an idle one's always is. Turns still go by session.

**Open.** No attempt has been made yet.

**Test.** `test_open_caps.py::test_many_services_admit_no_more_transfers_than_the_cap_carries` and `test_open_caps.py::test_a_service_has_its_part_of_the_cap_beside_anothers_readers` are expected to fail.
