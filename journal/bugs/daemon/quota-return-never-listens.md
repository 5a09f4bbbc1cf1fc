# A relay that came back from its quota to a taken port never listened again

**Found by** a model tester.

**How it showed.** The reload failed and yet took effect. With the port free again, `status` blamed the firewall.

**Cause.** It counted itself as listening before it tried.

**Fix.** A port that cannot be opened is its trouble, and is tried again each second. Only a start fails for it.

**Test.** `test_a_relay_that_has_used_its_quota_comes_back_when_it_reloads_a_larger_one`.
