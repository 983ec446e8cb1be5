//! The hashes that nodes store in place of token secrets.

pub(crate) use zinc_flux_cluster::hash_secret;

/// Marks a value of `http.bootstrap_token` as the hexadecimal SHA-256 hash of the token.
const HASH_PREFIX: &str = "sha256:";

/// Returns a value for `http.bootstrap_token` that accepts `token` without revealing it.
pub fn hash_bootstrap_token(token: &str) -> String {
    format!("{HASH_PREFIX}{}", hex::encode(hash_secret(token)))
}

/// Returns the hash of the token that `setting` accepts, or `None` if it is a malformed hash.
pub(crate) fn parse_token_setting(setting: &str) -> Option<[u8; 32]> {
    match setting.strip_prefix(HASH_PREFIX) {
        Some(digits) => hex::FromHex::from_hex(digits).ok(),
        None => Some(hash_secret(setting)),
    }
}
