//! The secret with which the first nodes of a cluster find and trust each other, so that no person carries tokens between them.

use std::path::Path;

use cbb_api::ClientConfig;
use cbb_api::nodes::CertificateAuthority;
use cbb_control_state::{AccessCommand, Command, Grant};
use cbb_format::Hash;
use cbb_platform::Platform;
use serde::{Deserialize, Serialize};

use crate::bootstrap::{BootstrapError, NewNode, generate_cluster, write_cluster};
use crate::certificates::generate_authority;
use crate::credentials::TokenSecret;

const JOIN_TOKEN_LIFETIME_SECONDS: u64 = 7 * 86_400;

/// The API's certificate authority, and the seed of one join token for each founding host. It has no node's key.
#[derive(Serialize, Deserialize)]
pub struct FoundingSecret {
    authority: CertificateAuthority,
    token_seed: Hash,
}

impl FoundingSecret {
    /// Generates a new secret.
    pub fn generate() -> Result<Self, BootstrapError> {
        let [name, token_seed] = [(); 2].map(|()| Hash(Platform::system().generate_random()));
        Ok(Self { authority: generate_authority(format!("cbb {}", hex::encode(&name.0[..16])))?, token_seed })
    }

    /// Creates a cluster of `node`, which each of `other_hosts` may join once.
    pub async fn initialize_cluster(
        &self,
        fleet_name: &str,
        node: NewNode,
        other_hosts: &[String],
        output_directory: &Path,
    ) -> Result<(), BootstrapError> {
        let platform = Platform::system();
        let mut cluster = generate_cluster(&platform, fleet_name, std::slice::from_ref(&node.description))?;
        cluster.identities[0].membership.authority = self.authority.clone();
        cluster.client_config.ca_certificate = self.authority.certificate.clone();
        let create_token = |host: &String| {
            let secret = TokenSecret::derive(&self.token_seed, host);
            secret.create_token(&platform, "node", Grant::JoinNode, "cbb provision", JOIN_TOKEN_LIFETIME_SECONDS)
        };
        let (tokens, time) = (other_hosts.iter().map(create_token).collect(), platform.clock.get_wall_time());
        cluster.state.apply(Command::Access(AccessCommand::CreateTokens { tokens, time }))?;
        write_cluster(&cluster, &[node], output_directory).await
    }

    /// Returns the invitation of `host`, for the nodes at `endpoints`.
    pub fn create_invitation(&self, host: &str, endpoints: Vec<String>) -> ClientConfig {
        let token = Some(TokenSecret::derive(&self.token_seed, host).format_credential(0));
        ClientConfig { endpoints, token, ca_certificate: self.authority.certificate.clone() }
    }
}
