//! The user's certificate for a share link.

use layerpool_types::TlsFiles;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use std::{fmt::Display, io, sync::Arc};
use tokio_rustls::TlsAcceptor;

/// Reads `files`. Also returns the certificate's first DNS name that is no wildcard and does not name loopback.
pub async fn load_certificate(files: &TlsFiles) -> io::Result<(TlsAcceptor, Option<String>)> {
    let TlsFiles { certificate_path, key_path } = files;
    let read_file = async |path: &str| tokio::fs::read(path).await.map_err(|error| describe_error(path, "read", error));
    let chain = CertificateDer::pem_slice_iter(&read_file(certificate_path).await?).collect::<Result<Vec<_>, _>>();
    let describe_certificate_error =
        |error: &dyn Display| describe_error(certificate_path, "find a PEM certificate in", error);
    let chain = chain.map_err(|error| describe_certificate_error(&error))?;
    let leaf = chain.first().ok_or_else(|| describe_certificate_error(&"it has none"))?;
    let leaf = webpki::EndEntityCert::try_from(leaf).map_err(|error| describe_certificate_error(&error))?;
    let is_loopback = |name: &str| name.split('.').any(|label| label.eq_ignore_ascii_case("localhost"));
    let host_name = leaf.valid_dns_names().find(|name| !name.starts_with('*') && !is_loopback(name)).map(str::to_owned);
    let key = PrivateKeyDer::from_pem_slice(&read_file(key_path).await?)
        .map_err(|error| describe_error(key_path, "find an unencrypted PEM private key in", error))?;
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but cross-compiles without CMake")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let config = (rustls::ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13]))
    .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
    .map_err(|error| describe_error(key_path, &format!("use {certificate_path} with the key"), error))?;
    Ok((Arc::new(config).into(), host_name))
}

fn describe_error(path: &str, action: &str, error: impl Display) -> io::Error {
    io::Error::other(format!("cannot {action} {path}: {error}"))
}
