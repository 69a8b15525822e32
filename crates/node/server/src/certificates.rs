//! The cluster's certificate authority for the HTTP API.
//!
//! Clients trust this authority alone. Each node issues its own certificate at
//! every start, so nothing expires or needs renewal. The keys are P-256 because
//! browsers do not accept Ed25519 certificates.
//!
//! Removing a node replaces the authority. The earlier ones cross-sign the new one, so
//! a client keeps working until `cbb discover` makes it trust only the new one.

use std::sync::Arc;

use arc_swap::ArcSwap;
use cbb_api::nodes::{CertificateAuthority, Membership};
use cbb_control_state::{ApiAuthority, ControlState, NodeStatus};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::PrivateKeyDer;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

/// A key or certificate could not be created or used.
#[derive(Debug, thiserror::Error)]
pub enum CertificateError {
    /// Key generation or signing failed.
    #[error("cannot issue a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    /// TLS rejected the certificate.
    #[error("cannot configure TLS: {0}")]
    Tls(#[from] rustls::Error),
}

/// Generates an authority with a new key.
pub(crate) fn generate_authority(name: String) -> Result<CertificateAuthority, CertificateError> {
    let key = KeyPair::generate()?;
    Ok(CertificateAuthority {
        certificate: build_authority_parameters(&name).self_signed(&key)?.pem(),
        private_key: key.serialize_pem().into(),
        name,
    })
}

/// Generates the successor of the authority `first_name` for the removed nodes of `state`.
pub fn generate_later_authority(first_name: &str, state: &ControlState) -> Result<ApiAuthority, CertificateError> {
    let removed_node_count = state.nodes.iter().filter(|node| node.status == NodeStatus::Removed).count();
    let CertificateAuthority { name, certificate, private_key } =
        generate_authority(format!("{first_name} {}", removed_node_count + 1))?;
    Ok(ApiAuthority { name, certificate, private_key: private_key.expose_text().to_owned(), removed_node_count })
}

/// Returns [`Membership::later_authorities`] according to `state`.
pub(crate) fn list_later_authorities(state: &ControlState) -> Vec<CertificateAuthority> {
    let convert = |ApiAuthority { name, certificate, private_key, .. }| CertificateAuthority {
        name,
        certificate,
        private_key: private_key.into(),
    };
    state.access.later_authorities.iter().cloned().map(convert).collect()
}

fn load_issuer(authority: &CertificateAuthority) -> Result<Issuer<'static, KeyPair>, CertificateError> {
    Ok(Issuer::new(
        build_authority_parameters(&authority.name),
        KeyPair::from_pem(authority.private_key.expose_text())?,
    ))
}

/// Issues a certificate for `hosts` (DNS names or IP addresses), with a path to each authority of `membership`.
pub fn issue_certificate(membership: &Membership, hosts: Vec<String>) -> Result<CertifiedKey, CertificateError> {
    let current = membership.get_current_authority();
    let mut parameters = build_parameters("cbb node");
    parameters.subject_alt_names = CertificateParams::new(hosts)?.subject_alt_names;
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    parameters.use_authority_key_identifier_extension = true;
    let (key, issuer) = (KeyPair::generate()?, load_issuer(current)?);
    let mut chain = vec![parameters.signed_by(&key, &issuer)?.der().clone()];

    let mut parameters = build_authority_parameters(&current.name);
    parameters.use_authority_key_identifier_extension = true;
    for earlier in [&membership.authority].into_iter().chain(&membership.later_authorities).rev().skip(1) {
        chain.push(parameters.signed_by(issuer.key(), &load_issuer(earlier)?)?.der().clone());
    }
    Ok(CertifiedKey::from_der(chain, PrivateKeyDer::Pkcs8(key.serialize_der().into()), &default_provider())?)
}

/// The certificate that new connections get.
#[derive(Debug)]
pub struct CurrentCertificate(pub ArcSwap<CertifiedKey>);

impl ResolvesServerCert for CurrentCertificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.load_full())
    }
}

/// Returns a TLS configuration that serves `certificate`.
pub fn build_server_config(certificate: Arc<CurrentCertificate>) -> Result<rustls::ServerConfig, CertificateError> {
    Ok(rustls::ServerConfig::builder_with_provider(Arc::new(default_provider()))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_cert_resolver(certificate))
}

fn build_parameters(common_name: &str) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    // A robot enrolls before its clock is set, when it may read 1970.
    parameters.not_before = rcgen::date_time_ymd(1970, 1, 1);
    parameters
}

fn build_authority_parameters(name: &str) -> CertificateParams {
    let mut parameters = build_parameters(name);
    // One cross-signed successor may stand between an authority and a node.
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(1));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}
