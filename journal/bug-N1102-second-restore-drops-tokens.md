# N1102: A second restore drops tokens that nobody revoked

**Reproduction.** Take cut A, create the token `late`, and take cut B. Restore A and archive the result to the same location. `restore --at B --dry-run`
then prints `These tokens were revoked later, and stay revoked: late`.

**Cause.** The manifest listed only the current world's tokens, and any other counted as revoked.

**Fix.** When a restored world enters the archive, the tokens that its cut lacks move to `discarded_tokens`, and stay valid in the cuts that have them.
A list of revocations was the first idea. It would have accepted a token that a cut holds and that was revoked between two polls of the archiver, and it
would grow with each rotation. An unknown token still counts as revoked.

**Test.** `archive::lineage::second_restore_drops_only_revoked_tokens`.
