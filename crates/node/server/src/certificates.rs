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
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use crate::config::{NodeConfigError, PublicListenerConfig};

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
    // All later authorities share one name, so their cross-certificates do not count towards the length of a
    // certification path.
    let name = state
        .access
        .later_authorities
        .last()
        .map_or_else(|| format!("{first_name} 2"), |authority| authority.name.clone());
    let CertificateAuthority { name, certificate, private_key } = generate_authority(name)?;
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

fn cross_sign(
    subject: &CertificateAuthority,
    issuer: &CertificateAuthority,
) -> Result<CertificateDer<'static>, CertificateError> {
    let mut parameters = build_authority_parameters(&subject.name);
    // rustls counts certificates of the same name too, so this keeps it from searching the long paths.
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.use_authority_key_identifier_extension = true;
    // The default depends on the subject alone, and issuers with one name must not repeat a serial number.
    let digest = cbb_crypto::sha256(&[subject.certificate.as_bytes(), issuer.certificate.as_bytes()]);
    parameters.serial_number = Some(digest.0[..16].to_vec().into());
    Ok(parameters.signed_by(load_issuer(subject)?.key(), &load_issuer(issuer)?)?.der().clone())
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

    // OpenSSL tries only the first certificate of each issuer, so one path through all authorities comes first. rustls
    // tries every path but limits its length, so it also gets one from each authority directly to the current one.
    let earlier_authorities =
        Vec::from_iter([&membership.authority].into_iter().chain(&membership.later_authorities).rev().skip(1));
    let (mut subject, mut direct_certificates) = (current, Vec::new());
    for earlier in earlier_authorities {
        // Stored successors can have other names, and would make the path too long for the first authority.
        let is_on_path = [&current.name, &membership.authority.name].contains(&&earlier.name);
        if !is_on_path || subject.certificate != current.certificate {
            direct_certificates.push(cross_sign(current, earlier)?);
        }
        if is_on_path {
            chain.push(cross_sign(std::mem::replace(&mut subject, earlier), earlier)?);
        }
    }
    chain.extend(direct_certificates);
    Ok(CertifiedKey::from_der(chain, PrivateKeyDer::Pkcs8(key.serialize_der().into()), &default_provider())?)
}

/// Reads the operator's certificate, and checks that its key belongs to it.
pub fn load_public_certificate(config: &PublicListenerConfig) -> Result<CertifiedKey, NodeConfigError> {
    type Error = Box<dyn std::error::Error>;
    let read_chain = || -> Result<Vec<CertificateDer<'static>>, Error> {
        let text = std::fs::read_to_string(&config.certificate_file)?;
        let chain: Vec<_> =
            CertificateDer::pem_slice_iter(text.trim_start_matches('\u{feff}').as_bytes()).collect::<Result<_, _>>()?;
        Ok(Some(chain).filter(|chain| !chain.is_empty()).ok_or("it has no PEM certificate")?)
    };
    let read_key = |chain| -> Result<CertifiedKey, Error> {
        let text = cbb_api::read_secret_file(&config.key_file)?;
        let key = PrivateKeyDer::from_pem_slice(text.trim_start_matches('\u{feff}').as_bytes())
            .map_err(|error| format!("expected an unencrypted PEM private key: {error}"))?;
        Ok(CertifiedKey::from_der(chain, key, &default_provider())?)
    };
    let describe =
        |key, path: &std::path::Path, error| NodeConfigError::for_key(key, format!("{}: {error}", path.display()));
    let chain =
        read_chain().map_err(|error| describe("http.public.certificate_file", &config.certificate_file, error))?;
    read_key(chain).map_err(|error| describe("http.public.key_file", &config.key_file, error))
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

#[cfg(test)]
mod tests {
    use base64::prelude::{BASE64_STANDARD, Engine};
    use cbb_control_state::Fleet;
    use cbb_format::{FleetId, NodeId};
    use rustls::client::WebPkiServerVerifier;
    use rustls::client::danger::ServerCertVerifier;
    use rustls::pki_types::UnixTime;
    use rustls::pki_types::pem::PemObject;

    use super::*;

    fn verify_with_openssl(chain: &[CertificateDer<'_>], authority: &CertificateAuthority) -> bool {
        let directory = tempfile::tempdir().unwrap();
        let encode =
            |der| format!("-----BEGIN CERTIFICATE-----\n{}\n-----END CERTIFICATE-----\n", BASE64_STANDARD.encode(der));
        std::fs::write(directory.path().join("chain"), String::from_iter(chain.iter().map(encode))).unwrap();
        std::fs::write(directory.path().join("root"), &authority.certificate).unwrap();
        let arguments = "verify -x509_strict -purpose sslserver -trusted root -untrusted chain chain".split(' ');
        std::process::Command::new("openssl").args(arguments).current_dir(&directory).output().unwrap().status.success()
    }

    fn verify_with_rustls(chain: &[CertificateDer<'_>], authority: &CertificateAuthority) -> bool {
        let mut roots = rustls::RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(authority.certificate.as_bytes()).unwrap()).unwrap();
        let verifier =
            WebPkiServerVerifier::builder_with_provider(roots.into(), default_provider().into()).build().unwrap();
        verifier.verify_server_cert(&chain[0], &chain[1..], &"node".try_into().unwrap(), &[], UnixTime::now()).is_ok()
    }

    #[test]
    fn clients_of_every_earlier_authority_verify_the_certificate() {
        let mut state = ControlState::new(Fleet { name: "fleet".into(), id: FleetId([0; _]), secret_seed: [0; 32] });
        let mut membership = Membership {
            fleet: state.fleet.id,
            node_id: NodeId(1),
            api_address: String::new(),
            seeds: Vec::new(),
            authority: generate_authority("first".into()).unwrap(),
            later_authorities: Vec::new(),
        };
        let foreign_authority = generate_authority("first".into()).unwrap();
        for successor_count in [0, 1, 2, 3, 32] {
            while state.access.later_authorities.len() < successor_count {
                let successor = generate_later_authority("first", &state).unwrap();
                Arc::make_mut(&mut state.access.later_authorities).push(successor);
            }
            membership.later_authorities = list_later_authorities(&state);
            let chain = issue_certificate(&membership, vec!["node".into()]).unwrap().cert;
            let verify = |authority| [verify_with_openssl(&chain, authority), verify_with_rustls(&chain, authority)];
            for (index, authority) in
                [&membership.authority].into_iter().chain(&membership.later_authorities).enumerate()
            {
                assert_eq!(verify(authority), [true; 2], "authority {index} of {successor_count}");
            }
            assert_eq!(verify(&foreign_authority), [false; 2]);
        }
        membership.later_authorities =
            ["first 2", "first 3"].map(|name| generate_authority(name.into()).unwrap()).into();
        let chain = issue_certificate(&membership, vec!["node".into()]).unwrap().cert;
        assert!(verify_with_openssl(&chain, &membership.authority));
        assert!(verify_with_rustls(&chain, &membership.later_authorities[0]));
    }
}
