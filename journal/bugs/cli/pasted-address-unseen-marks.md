# An address from a chat or a PDF was refused

**Found by** a model tester, who pasted one address in 30 forms.

**How it showed.** An address that looked whole got "it does not end in .lantern", or "it does not have 56 characters". Chat programs put unseen direction marks around it, and French puts narrow spaces inside its quotation marks.
A PDF has ligatures for `ff` and `fi`, and a hyphen of its own. A full stop in another script, or half of a bracket, did the same.

**Fix.** Unseen characters are known by ranges, ligatures are spelled out, and whatever follows the host's last letter or digit is dropped. The checksum still decides.

**Left.** Words in front, a Markdown link and two addresses are still refused, since the right one would be a guess.

**Test.** `PastedUrl.IsFoundInAChatOrAPdf`.
