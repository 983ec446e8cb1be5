//! Issues and loads node certificates.
//!
//! Invariant: a certificate names one node, so its holder cannot act as any other node.

use std::fmt::Display;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::client::danger::ServerCertVerifier;
use rustls::client::{Resumption, WebPkiServerVerifier, verify_server_name};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};
use x509_parser::prelude::{FromDer, X509Certificate};
use zinc_flux_cluster::NodeRole;
use zinc_flux_replication::NodeId;

/// Why a certificate cannot be issued or used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum CertificateError {
    #[error("cannot generate a certificate: {0}")]
    Generation(#[from] rcgen::Error),
    #[error("cannot use tls.{key} {path}: {cause}")]
    InvalidFile {
        key: &'static str,
        path: PathBuf,
        cause: String,
    },
}

/// Returns the DNS name that the certificate of `node_id` must list as a subject alternative name.
pub fn get_certificate_name(node_id: NodeId) -> String {
    format!("node-{node_id}.zinc-flux.internal")
}

pub(crate) fn get_server_name(node_id: NodeId) -> ServerName<'static> {
    get_certificate_name(node_id)
        .try_into()
        .expect("a certificate name is a valid DNS name")
}

/// Checks that `certificate` was issued to `node_id`. It does not check the issuer. Unlike TLS,
/// it accepts no wildcard, which would match every node.
pub(crate) fn verify_node_name(
    certificate: &CertificateDer<'_>,
    node_id: NodeId,
) -> Result<(), rustls::Error> {
    let certificate = webpki::EndEntityCert::try_from(certificate)
        .map_err(|_| rustls::CertificateError::BadEncoding)?;
    let expected_name = get_certificate_name(node_id);
    if (certificate.valid_dns_names()).any(|name| name.eq_ignore_ascii_case(&expected_name)) {
        return Ok(());
    }
    Err(rustls::CertificateError::NotValidForNameContext {
        expected: get_server_name(node_id),
        presented: certificate.valid_dns_names().map(str::to_owned).collect(),
    }
    .into())
}

/// A self-signed authority, for clusters whose operator has none.
#[derive(Clone, Serialize, Deserialize)]
pub struct CertificateAuthority {
    /// The certificate that nodes and HTTPS clients trust.
    pub certificate_pem: String,
    /// The key that signs node certificates.
    pub private_key_pem: String,
}

/// The credentials of one node.
#[derive(Clone)]
pub struct NodeCertificate {
    /// The contents of `tls.certificate_file`.
    pub certificate_pem: String,
    /// The contents of `tls.private_key_file`.
    pub private_key_pem: String,
}

impl CertificateAuthority {
    /// Generates an authority with a random ECDSA P-256 key.
    pub fn generate() -> Result<Self, CertificateError> {
        let key = generate_key()?;
        let mut parameters = CertificateParams::default();
        (parameters.distinguished_name).push(DnType::CommonName, "Zinc Flux cluster authority");
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let certificate = parameters.self_signed(&key)?;
        Ok(Self {
            certificate_pem: certificate.pem(),
            private_key_pem: key.serialize_pem(),
        })
    }

    /// Issues a certificate that identifies `node_id` to peers and `host` to HTTPS clients.
    pub fn issue_certificate(
        &self,
        node_id: NodeId,
        host: &str,
    ) -> Result<NodeCertificate, CertificateError> {
        let name = get_certificate_name(node_id);
        let mut parameters = CertificateParams::new([name.clone(), host.to_owned()])?;
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![
            ExtendedKeyUsagePurpose::ServerAuth,
            ExtendedKeyUsagePurpose::ClientAuth,
        ];
        let issuer = Issuer::from_ca_cert_pem(
            &self.certificate_pem,
            KeyPair::from_pem(&self.private_key_pem)?,
        )?;
        let key = generate_key()?;
        let certificate = parameters.signed_by(&key, &issuer)?;
        Ok(NodeCertificate {
            certificate_pem: certificate.pem(),
            private_key_pem: key.serialize_pem(),
        })
    }
}

/// The TLS settings that result from one reading of a node's PEM files.
#[derive(Clone)]
pub(crate) struct Credentials {
    pub peer_client: Arc<ClientConfig>,
    pub peer_server: Arc<ServerConfig>,
    pub https_server: Arc<ServerConfig>,
    /// The validity period of each certificate of the chain, and of its authority.
    pub validity_unix_s: Vec<Range<i64>>,
    certificate: CertificateDer<'static>,
}

impl Credentials {
    /// Like [`Credentials::load`], and also refuses a certificate that HTTPS clients would refuse.
    /// Returns `None` if `config` has no certificates.
    pub fn load_for_node(config: &crate::NodeConfig) -> Result<Option<Self>, CertificateError> {
        let Some(tls) = &config.tls else {
            return Ok(None);
        };
        let credentials = Self::load(tls, config.node_id, config.role)?;
        if let Some(http) = &config.http
            && http.url.starts_with("https://")
        {
            let chain_file = PemFile {
                key: "certificate_file",
                path: &tls.certificate_file,
            };
            let result = credentials.verify_host(&http.url);
            chain_file.annotate_error(
                result.map_err(|cause| format!("http.url {}: {cause}", http.url)),
            )?;
        }
        Ok(Some(credentials))
    }

    fn verify_host(&self, url: &str) -> Result<(), Box<dyn std::error::Error>> {
        let uri: axum::http::Uri = url.parse()?;
        let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
        let certificate = ParsedCertificate::try_from(&self.certificate)?;
        Ok(verify_server_name(&certificate, &host.try_into()?)?)
    }

    /// Reads the files of `config`, and refuses a certificate that peers would refuse.
    pub fn load(
        config: &crate::TlsConfig,
        node_id: NodeId,
        role: NodeRole,
    ) -> Result<Self, CertificateError> {
        let ca_file = PemFile {
            key: "ca_file",
            path: &config.ca_file,
        };
        let chain_file = PemFile {
            key: "certificate_file",
            path: &config.certificate_file,
        };
        let key_file = PemFile {
            key: "private_key_file",
            path: &config.private_key_file,
        };

        let (roots, authorities) = ca_file.read_authorities()?;
        let chain = chain_file.read_certificates()?;
        let key =
            key_file.annotate_error(PrivateKeyDer::from_pem_slice(&key_file.read_contents()?))?;

        let provider = Arc::new(build_crypto_provider());
        let mut verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        if role == NodeRole::Storage {
            // Remote hosts have no certificate. A peer's hello is still refused without one.
            verifier = verifier.allow_unauthenticated();
        }
        let verifier = ca_file.annotate_error(verifier.build())?;
        let server_verifier =
            WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone());
        let server_verifier = ca_file.annotate_error(server_verifier.build())?;
        let verify_chain = || {
            let (name, now) = (get_server_name(node_id), UnixTime::now());
            verifier.verify_client_cert(&chain[0], &chain[1..], now)?;
            verify_node_name(&chain[0], node_id)?;
            server_verifier.verify_server_cert(&chain[0], &chain[1..], &name, &[], now)
        };
        chain_file.annotate_error(verify_chain())?;
        let validity_unix_s = list_validity_periods(&chain, &authorities);
        let validity_unix_s =
            chain_file.annotate_error(validity_unix_s.ok_or("it has a malformed certificate"))?;

        let certificate = chain[0].clone();
        let build_configs = || -> Result<Self, rustls::Error> {
            let versions = [&rustls::version::TLS13];
            let server = ServerConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(&versions)?;
            let https_server = server
                .clone()
                .with_no_client_auth()
                .with_single_cert(chain.clone(), key.clone_key())?;
            let mut peer_server = server
                .with_client_cert_verifier(verifier)
                .with_single_cert(chain.clone(), key.clone_key())?;
            let mut peer_client = ClientConfig::builder_with_provider(provider)
                .with_protocol_versions(&versions)?
                .with_root_certificates(roots)
                .with_client_auth_cert(chain, key)?;
            // A resumed session would skip the verification of a certificate that has since expired.
            peer_server.send_tls13_tickets = 0;
            peer_client.resumption = Resumption::disabled();
            Ok(Self {
                peer_client: peer_client.into(),
                peer_server: peer_server.into(),
                https_server: https_server.into(),
                validity_unix_s,
                certificate,
            })
        };
        key_file.annotate_error(build_configs())
    }
}

/// Returns the TLS settings of a remote host that trusts the authorities in `ca_path`.
pub(crate) fn load_host_tls_config(ca_path: &Path) -> Result<Arc<ClientConfig>, CertificateError> {
    let ca_file = PemFile {
        key: "ca_file",
        path: ca_path,
    };
    let builder = ClientConfig::builder_with_provider(build_crypto_provider().into())
        .with_protocol_versions(&[&rustls::version::TLS13]);
    let mut config = (ca_file.annotate_error(builder)?)
        .with_root_certificates(ca_file.read_authorities()?.0)
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    Ok(config.into())
}

/// Returns the validity periods of `chain` and of the authority that issued it.
/// Peers ignore the expiry of an authority, but most HTTPS clients do not.
fn list_validity_periods(
    chain: &[CertificateDer<'_>],
    authorities: &[CertificateDer<'_>],
) -> Option<Vec<Range<i64>>> {
    fn parse_certificate<'a>(der: &'a CertificateDer<'_>) -> Option<X509Certificate<'a>> {
        Some(X509Certificate::from_der(der).ok()?.1)
    }
    let chain: Vec<_> = chain.iter().map(parse_certificate).collect::<Option<_>>()?;
    let issuer = chain.last()?.issuer();
    let authority = (authorities.iter().filter_map(parse_certificate))
        .filter(|authority| authority.subject() == issuer)
        .max_by_key(|authority| authority.validity.not_after);
    (chain
        .iter()
        .chain(&authority)
        .map(|certificate| &certificate.validity))
    .map(|validity| Some(validity.not_before.timestamp()..validity.not_after.timestamp()))
    .collect()
}

/// Prefers AES-128-GCM, the fastest suite on processors with AES instructions.
#[allow(
    deprecated,
    reason = "ring lacks post-quantum key exchange, but builds with only a C compiler"
)]
fn build_crypto_provider() -> CryptoProvider {
    let mut provider = ring::default_provider();
    provider
        .cipher_suites
        .sort_by_key(|&suite| suite != ring::cipher_suite::TLS13_AES_128_GCM_SHA256);
    // A server selects P-384 whenever both sides list it, in any order, and `ring` has no assembly
    // for it. Every TLS 1.3 implementation supports P-256.
    provider
        .kx_groups
        .retain(|group| group.name() != rustls::NamedGroup::secp384r1);
    provider
}

/// Uses P-256, because `ring` has no assembly for P-384, the default of `rcgen`, and a handshake
/// runs on a thread that also serves ticks.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

struct PemFile<'a> {
    key: &'static str,
    path: &'a Path,
}

impl PemFile<'_> {
    fn read_contents(&self) -> Result<Vec<u8>, CertificateError> {
        let bytes = self.annotate_error(std::fs::read(self.path))?;
        // Each of several concatenated files may start with a byte order mark.
        Ok(String::from_utf8_lossy(&bytes)
            .replace('\u{feff}', "")
            .into_bytes())
    }

    /// Returns at least one certificate.
    fn read_certificates(&self) -> Result<Vec<CertificateDer<'static>>, CertificateError> {
        let contents = self.read_contents()?;
        let sections = CertificateDer::pem_slice_iter(&contents);
        let certificates: Vec<_> = self.annotate_error(sections.collect())?;
        if certificates.is_empty() {
            return self.annotate_error(Err("it contains no PEM certificate"));
        }
        Ok(certificates)
    }

    fn read_authorities(
        &self,
    ) -> Result<(Arc<RootCertStore>, Vec<CertificateDer<'static>>), CertificateError> {
        let mut roots = RootCertStore::empty();
        let authorities = self.read_certificates()?;
        for certificate in &authorities {
            self.annotate_error(roots.add(certificate.clone()))?;
        }
        Ok((roots.into(), authorities))
    }

    fn annotate_error<T>(&self, result: Result<T, impl Display>) -> Result<T, CertificateError> {
        result.map_err(|cause| CertificateError::InvalidFile {
            key: self.key,
            path: self.path.to_owned(),
            cause: cause.to_string(),
        })
    }
}

#[cfg(test)]
mod tests {
    use rustls::{ClientConnection, HandshakeKind, ServerConnection};

    use super::*;
    use crate::ClusterLayout;

    #[test]
    fn servers_accept_the_first_key_share_of_a_peer() {
        let directory = tempfile::tempdir().unwrap();
        let layout = ClusterLayout::for_loopback(3).unwrap();
        let configs = layout.write(directory.path(), |_| {}).unwrap();
        let credentials = Credentials::load_for_node(&configs[0]).unwrap().unwrap();
        for config in [credentials.peer_server, credentials.https_server] {
            let name = get_server_name(NodeId(0));
            let mut client = ClientConnection::new(credentials.peer_client.clone(), name).unwrap();
            let mut server = ServerConnection::new(config).unwrap();
            let mut hello = Vec::new();
            client.write_tls(&mut hello).unwrap();
            server.read_tls(&mut hello.as_slice()).unwrap();
            server.process_new_packets().unwrap();
            assert_eq!(server.handshake_kind(), Some(HandshakeKind::Full));
            let group = server.negotiated_key_exchange_group().unwrap();
            assert_eq!(group.name(), rustls::NamedGroup::X25519);
        }
    }
}
