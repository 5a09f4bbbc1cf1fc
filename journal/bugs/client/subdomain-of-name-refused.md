# Some subdomains of a name did not resolve

**Found by** a model tester.

**How it showed.** `xn--caf-dma.wiki.lantern` and `_acme.wiki.lantern` led nowhere, though the same subdomains of an address do.

**Cause.** Every part had to be a name.

**Fix.** Only the last must. A list holds only names, so an odd part in its place finds no entry.

**Test.** `test_names.py::test_a_subdomain_of_a_name_need_not_be_a_name`.
