# N1102: A second restore drops tokens that nobody revoked

**Reproduction.** Take cut A, create the token `late`, and take cut B. Restore A and archive the result to the same location. `restore --at B --dry-run`
then prints `These tokens were revoked later, and stay revoked: late`.

**Cause.** The manifest lists only the current world's tokens, and any other counts as revoked. It would need a list of revocations.

**Workaround.** Create those tokens again.
