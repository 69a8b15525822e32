//! TLS 1.3 with raw Ed25519 public keys (RFC 7250). No certificate and no clock is involved.

mod aes_gcm;
mod handshake;
mod record;
mod stream;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, LazyLock};

use cbb_format::{PublicKey, Signature, SigningKey};
use cbb_platform::BoxedStream;
use parking_lot::RwLock;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption, UnbufferedClientConnection};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, ResolvesServerCert, UnbufferedServerConnection};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig, SignatureScheme,
};

use self::handshake::{read_record, run_handshake};
pub use self::stream::TlsStream;

/// The DER that precedes an Ed25519 seed in a PKCS#8 document (RFC 8410).
const PRIVATE_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// The DER that precedes an Ed25519 key in a SubjectPublicKeyInfo (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
});

fn parse_public_key(der: &CertificateDer<'_>) -> Result<PublicKey, Error> {
    let key = der.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|key| key.try_into().ok());
    key.map(PublicKey).ok_or(CertificateError::BadEncoding.into())
}

/// Checks that the other side holds the key that it presents. A client also requires that key to be
/// one of `pinned_keys`; a server leaves authorization to the protocol above it.
#[derive(Debug)]
struct KeyVerifier {
    pinned_keys: Vec<PublicKey>,
}

macro_rules! implement_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            match signed.signature().try_into() {
                Ok(signature) if parse_public_key(key)?.verify(message, &Signature(signature)) => {
                    Ok(HandshakeSignatureValid::assertion())
                }
                _ => Err(CertificateError::BadSignature.into()),
            }
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for KeyVerifier {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let key = parse_public_key(key)?;
        if !self.pinned_keys.contains(&key) {
            return Err(Error::General(format!("the node presented public_key={key}, which is not pinned")));
        }
        Ok(ServerCertVerified::assertion())
    }

    implement_signature_checks!();
}

impl ClientCertVerifier for KeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse_public_key(key).map(|_| ClientCertVerified::assertion())
    }

    implement_signature_checks!();
}

/// A robot's or node's key, prepared for TLS. Clones share it.
#[derive(Debug, Clone)]
pub struct TlsIdentity(Arc<CertifiedKey>);

impl TlsIdentity {
    /// Prepares `key`.
    pub fn new(key: &SigningKey) -> Self {
        let private_key = PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, key.get_seed()].concat());
        let signer = aws_lc_rs::sign::any_eddsa_type(&private_key).expect("the document holds an Ed25519 seed");
        let public_key = [PUBLIC_KEY_PREFIX, &key.get_public_key().0].concat();
        Self(Arc::new(CertifiedKey::new(vec![public_key.into()], signer)))
    }

    /// Returns the configuration of an HTTP server that presents this key, and asks clients for none.
    pub fn build_http_config(&self) -> ServerConfig {
        ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider supports TLS 1.3")
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(rustls::server::AlwaysResolvesServerRawPublicKeys::new(self.0.clone())))
    }

    /// Performs the client handshake for `protocol` with a server that holds one of `pinned_keys`.
    pub(crate) async fn connect(
        &self,
        mut socket: BoxedStream,
        protocol: &[u8],
        pinned_keys: &[PublicKey],
    ) -> io::Result<TlsStream> {
        let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(io::Error::other)?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(KeyVerifier { pinned_keys: pinned_keys.to_vec() }))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(self.0.clone())));
        config.alpn_protocols = vec![protocol.to_vec()];
        config.enable_secret_extraction = true;
        config.resumption = Resumption::disabled();
        let name = pinned_keys.first().map(format_server_name).unwrap_or_default();
        let name = ServerName::try_from(name).map_err(|_| io::Error::other("no key of the node is pinned"))?;
        let mut connection = UnbufferedClientConnection::new(Arc::new(config), name).map_err(io::Error::other)?;
        let handshake =
            run_handshake(&mut socket, &mut connection, Vec::new(), |client, input| client.process_tls_records(input));
        handshake.await.map_err(|error| explain_version_refusal(error, protocol))?;
        Ok(TlsStream::new(socket, connection.dangerous_into_kernel_connection().map_err(io::Error::other)?))
    }
}

/// Returns the configuration of an HTTP client for the server of [`TlsIdentity::build_http_config`] with `server_key`.
pub fn build_pinned_http_config(server_key: PublicKey) -> ClientConfig {
    ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(KeyVerifier { pinned_keys: vec![server_key] }))
        .with_no_client_auth()
}

/// Returns the name by which a client asks a server for `key`.
fn format_server_name(key: &PublicKey) -> String {
    format!("key-{}", key.get_id())
}

/// A node's keys. It connects with the current one, and answers a client with the one that the client
/// has pinned, so that a robot that missed a key rotation can still connect.
pub(crate) struct KeyRing(RwLock<Keys>);

struct Keys {
    current: SigningKey,
    identities: BTreeMap<String, TlsIdentity>,
}

impl Keys {
    fn new(current: SigningKey, others: &[SigningKey]) -> Self {
        let identities = others
            .iter()
            .chain([&current])
            .map(|key| (format_server_name(&key.get_public_key()), TlsIdentity::new(key)));
        Self { identities: identities.collect(), current }
    }
}

impl std::fmt::Debug for KeyRing {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("KeyRing").finish_non_exhaustive()
    }
}

impl ResolvesServerCert for KeyRing {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let requested = hello.server_name().and_then(|name| self.0.read().identities.get(name).cloned());
        Some(requested.unwrap_or_else(|| self.get_identity()).0)
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }
}

impl KeyRing {
    pub fn new(current: SigningKey) -> Self {
        Self(RwLock::new(Keys::new(current, &[])))
    }

    pub fn replace(&self, current: SigningKey, others: &[SigningKey]) {
        *self.0.write() = Keys::new(current, others);
    }

    pub fn get_key(&self) -> SigningKey {
        self.0.read().current.clone()
    }

    /// Returns the identity of the current key.
    pub fn get_identity(&self) -> TlsIdentity {
        let keys = self.0.read();
        keys.identities[&format_server_name(&keys.current.get_public_key())].clone()
    }

    /// Returns the identity of `public_key`, if it is one of the keys other than the current one.
    pub fn find_other_identity(&self, public_key: &PublicKey) -> Option<TlsIdentity> {
        let keys = self.0.read();
        let identity = keys.identities.get(&format_server_name(public_key));
        identity.filter(|_| keys.current.get_public_key() != *public_key).cloned()
    }

    /// Creates the server side for `protocols`.
    pub fn create_acceptor(self: &Arc<Self>, protocols: &[&[u8]]) -> Acceptor {
        let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider supports TLS 1.3")
            .with_client_cert_verifier(Arc::new(KeyVerifier { pinned_keys: Vec::new() }))
            .with_cert_resolver(self.clone());
        config.alpn_protocols = protocols.iter().map(|protocol| protocol.to_vec()).collect();
        config.send_tls13_tickets = 0;
        config.enable_secret_extraction = true;
        Acceptor(Arc::new(config))
    }
}

fn explain_version_refusal(error: io::Error, protocol: &[u8]) -> io::Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol)) => io::Error::new(
            io::ErrorKind::Unsupported,
            format!("the node does not support protocol version {}", protocol.escape_ascii()),
        ),
        _ => error,
    }
}

/// The first record of a client. Reading it costs no cryptography.
pub(crate) struct HelloRecord(Vec<u8>);

impl HelloRecord {
    pub async fn read(socket: &mut BoxedStream) -> io::Result<Self> {
        let mut record = Vec::new();
        read_record(socket, &mut record).await.map(|()| Self(record))
    }

    /// Returns whether this is a whole `ClientHello` that offers `protocol`.
    pub fn offers_protocol(&self, protocol: &[u8]) -> bool {
        let mut parser = rustls::server::Acceptor::default();
        let hello = parser.read_tls(&mut &self.0[..]).ok().and_then(|_| parser.accept().ok().flatten());
        hello.is_some_and(|hello| hello.client_hello().alpn().into_iter().flatten().any(|offered| offered == protocol))
    }
}

/// The server side of the handshake.
#[derive(Clone)]
pub(crate) struct Acceptor(Arc<ServerConfig>);

impl Acceptor {
    /// Returns the connection, the negotiated protocol and the key that the client proved to hold.
    pub async fn accept(
        &self,
        mut socket: BoxedStream,
        hello: HelloRecord,
    ) -> io::Result<(TlsStream, Vec<u8>, PublicKey)> {
        let mut connection = UnbufferedServerConnection::new(self.0.clone()).map_err(io::Error::other)?;
        run_handshake(&mut socket, &mut connection, hello.0, |server, input| server.process_tls_records(input)).await?;
        let protocol = connection.alpn_protocol().unwrap_or_default().to_vec();
        let key = connection.peer_certificates().and_then(<[_]>::first).ok_or(Error::NoCertificatesPresented);
        let public_key = key.and_then(parse_public_key).map_err(io::Error::other)?;
        let keys = connection.dangerous_into_kernel_connection().map_err(io::Error::other)?;
        Ok((TlsStream::new(socket, keys), protocol, public_key))
    }
}
