//! TLS 1.3 with raw public keys (RFC 7250). It proves which key the peer holds; `handshake` decides on membership.

use crate::Identity;
use ed25519_dalek::VerifyingKey;
use ed25519_dalek::pkcs8::{DecodePublicKey, EncodePrivateKey, EncodePublicKey};
use layerpool_types::NodeId;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig, SignatureScheme};
use std::{io, sync::Arc};
use tokio_rustls::{TlsAcceptor, TlsConnector};

pub(crate) fn build_tls(
    identity: &Identity,
) -> Result<(TlsConnector, TlsAcceptor), Box<dyn std::error::Error + Send + Sync>> {
    let cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
    // The default group, P-384, takes several times the CPU time of all the rest of a handshake.
    let kx_groups = vec![ring::kx_group::X25519];
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but cross-compiles without CMake")]
    let provider = Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() });
    let private_key = PrivatePkcs8KeyDer::from(identity.key.to_pkcs8_der()?.as_bytes().to_vec());
    let public_key = CertificateDer::from(identity.key.verifying_key().to_public_key_der()?.into_vec());
    let key = Arc::new(CertifiedKey::new(vec![public_key], ring::sign::any_eddsa_type(&private_key)?));
    let verifier = Arc::new(KeyVerifier(provider.signature_verification_algorithms));

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone())));
    client.resumption = Resumption::disabled();
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
    server.send_tls13_tickets = 0;
    Ok((Arc::new(client).into(), Arc::new(server).into()))
}

/// The key whose possession the peer proved in the completed handshake of `state`.
pub(crate) fn get_peer_id(state: &rustls::CommonState) -> io::Result<NodeId> {
    decode_peer_id(state.peer_certificates().unwrap_or_default())
}

pub(crate) fn decode_peer_id(certificates: &[CertificateDer<'_>]) -> io::Result<NodeId> {
    let encoded_key = certificates.first().ok_or(io::ErrorKind::InvalidData)?;
    Ok(NodeId(VerifyingKey::from_public_key_der(encoded_key).map_err(io::Error::other)?.to_bytes()))
}

/// Accepts any key that signs the handshake.
#[derive(Debug)]
struct KeyVerifier(WebPkiSupportedAlgorithms);

/// The methods that rustls declares identically in its client and server verifier traits.
macro_rules! define_signature_methods {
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
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, &self.0)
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
    define_signature_methods!();

    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for KeyVerifier {
    define_signature_methods!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }
}
