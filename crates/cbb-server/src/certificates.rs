//! The cluster's certificate authority for the HTTP API.
//!
//! Clients trust this authority alone. Each node issues its own certificate at
//! every start, so nothing expires or needs renewal. The keys are P-256 because
//! browsers do not accept Ed25519 certificates.

use std::sync::Arc;

use cbb_api::nodes::CertificateAuthority;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::PrivateKeyDer;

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

/// Issues a certificate for `hosts` (DNS names or IP addresses) and returns a TLS configuration that serves it.
pub(crate) fn build_server_config(
    authority: &CertificateAuthority,
    hosts: Vec<String>,
) -> Result<rustls::ServerConfig, CertificateError> {
    let authority_key = KeyPair::from_pem(authority.private_key.expose_text())?;
    let issuer = Issuer::new(build_authority_parameters(&authority.name), authority_key);
    let mut parameters = build_parameters("cbb node");
    parameters.subject_alt_names = CertificateParams::new(hosts)?.subject_alt_names;
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    parameters.use_authority_key_identifier_extension = true;
    let key = KeyPair::generate()?;
    let certificate = parameters.signed_by(&key, &issuer)?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    Ok(rustls::ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(vec![certificate.der().clone()], PrivateKeyDer::Pkcs8(key.serialize_der().into()))?)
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
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}
