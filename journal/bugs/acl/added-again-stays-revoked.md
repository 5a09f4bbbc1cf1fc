# The guide promised that any `add` lifts a revocation

**Found by** a model tester.

**How it showed.** A stored service was added again with the same `clients`, and its revoked client stayed out.

**Cause.** The guide's sentence was too wide. A stored service applies its `clients` as a configured one does: only a new key is a word.

**Fix.** The sentence. A supervisor repeats its `add` at each start, and that must not let a revoked client in. `status` names the key.

**Test.** `ClientModel.TheLastConfirmedWordForEachClientStands`, for the rule.
