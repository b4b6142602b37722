# Bug 488: an exclude rule with brackets or a vertical bar silently matches nothing

- **Found by** a model that tested the product as a new user.
- **Symptom.** `- S2 [withdrawn]/` and `- /S2|/S3` sent those directories, with exit code 0. So did `(S2|S3)/` and `S{2..3}/`.
- **Cause.** The listing compares an exclude rule with its likely other readings, and knew only `,`, `;` and a space.
- **Fix.** More readings: the pieces between vertical bars, a regular expression's alternatives as braces, a shell's ranges, and the rule with its brackets escaped, with and without its braces.
  The last refuses the job even if the rule also matches another key, since a class matches short names by chance.
- **What failed.** A range was first refused when the glob was parsed. A withdrawal of 6294ea30 with such a rule then blocked every later job, which must repeat it.
- **Rejected.** Letting the rule match the literal name too: a withdrawal would then delete by a meaning that the manual does not give it.
- **Cost.** One more counter for each exclude rule with brackets or braces.
- **Tests.** `TestExcludeThatIsALiteralNameWithBracketsIsRejected`, `TestExcludeThatJoinsSeveralGlobsIsRejected`.
