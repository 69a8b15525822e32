//! Joining a node to a cluster.

use std::collections::BTreeMap;

use cbb_format::{FleetId, NodeId, PublicKey, Signature};
pub use cbb_protocol::robot::NodeContact;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Secret;

/// `POST` [`JoinRequest`], with a join token as the credential.
pub const JOIN_PATH: &str = "/v1/join";

/// What an operator declares about a new node.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NodeDescription {
    /// A unique name.
    pub name: String,
    /// `HOST:PORT` at which robots and nodes reach it.
    pub address: String,
    /// `HOST:PORT` at which clients reach its HTTP API.
    pub api_address: String,
    /// Its rack, room or zone. A shard's replicas are in three different ones.
    pub failure_domain: String,
    /// Labels that a site can require of its nodes.
    #[serde(default)]
    pub labels: BTreeMap<String, String>,
}

impl NodeDescription {
    /// Returns the message by whose signature a joining node proves that it holds its key.
    pub fn build_join_message(&self) -> Vec<u8> {
        [&b"cbb join request v1\0"[..], &serde_json::to_vec(self).expect("a description has only string map keys")]
            .concat()
    }
}

/// Asks to become a member.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct JoinRequest {
    /// The new node.
    pub description: NodeDescription,
    /// Its key for mutual TLS.
    #[schema(value_type = String)]
    pub public_key: PublicKey,
    /// That key's signature of [`NodeDescription::build_join_message`].
    #[schema(value_type = String)]
    pub signature: Signature,
}

/// The certificate authority of the HTTP API, which every node holds.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CertificateAuthority {
    /// The subject's common name.
    pub name: String,
    /// The certificate in PEM, as in `client.toml`.
    pub certificate: String,
    /// The private key in PEM.
    pub private_key: Secret,
}

/// What a node needs, besides its own key, to start with an empty data directory.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Membership {
    /// The fleet that the cluster records.
    #[schema(value_type = String)]
    pub fleet: FleetId,
    /// The node's id.
    #[schema(value_type = u32)]
    pub node_id: NodeId,
    /// `HOST:PORT` of its HTTP API, which its certificate names.
    pub api_address: String,
    /// Members from which the control state can be fetched.
    #[schema(value_type = Vec<Object>)]
    pub seeds: Vec<NodeContact>,
    /// The authority that the cluster was created with.
    pub authority: CertificateAuthority,
    /// Its successors, oldest first.
    #[serde(default)]
    pub later_authorities: Vec<CertificateAuthority>,
}

impl Membership {
    /// Returns the authority that issues the node's HTTP certificate.
    pub fn get_current_authority(&self) -> &CertificateAuthority {
        self.later_authorities.last().unwrap_or(&self.authority)
    }
}
