//! Tickets: what a plan permits its user to fetch, in a form that only nodes can make.
//!
//! No node keeps state about a plan, so any of them can continue it.

use aws_lc_rs::hmac;
use bytes::Bytes;
use cbb_evidence::SiteScope;
use cbb_format::SigningKey;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::QueryError;

/// Issues and checks the tickets of one user with one set of sites.
#[derive(Clone)]
pub(crate) struct TicketKey(hmac::Key);

impl TicketKey {
    /// Whoever has `recorder_key` can sign any manifest, so tickets need no other secret.
    pub(crate) fn new(recorder_key: &SigningKey, user: &str, sites: &SiteScope) -> Self {
        // An Ed25519 signature is deterministic, and this one never leaves the node.
        let root = Self(hmac::Key::new(hmac::HMAC_SHA256, &recorder_key.sign(b"cbb ticket key v1\0").0));
        let sites = match sites {
            SiteScope::All => None,
            SiteScope::Sites(sites) => Some(sites),
        };
        Self(hmac::Key::new(hmac::HMAC_SHA256, root.compute_tag(&encode(&(user, sites))).as_ref()))
    }

    fn compute_tag(&self, message: &[u8]) -> hmac::Tag {
        hmac::sign(&self.0, message)
    }

    pub(crate) fn issue_ticket(&self, expires_at: i64, permit: &impl Serialize) -> Bytes {
        let body = encode(&(expires_at, permit));
        [self.compute_tag(&body).as_ref(), &body].concat().into()
    }

    /// Returns the permit of `ticket`, if it is authentic and has not expired at `now`.
    pub(crate) fn open_ticket<P: DeserializeOwned>(&self, ticket: &[u8], now: i64) -> Result<P, QueryError> {
        let is_authentic = |(tag, body): &(&[u8; 32], &[u8])| hmac::verify(&self.0, body, *tag).is_ok();
        let contents =
            ticket.split_first_chunk().filter(is_authentic).and_then(|bytes| postcard::from_bytes(bytes.1).ok());
        let (expires_at, permit): (i64, P) = contents.ok_or(QueryError::InvalidTicket(
            "the ticket is altered, was issued to another user or for other sites, or precedes a new recorder key",
        ))?;
        if now >= expires_at {
            return Err(QueryError::InvalidTicket("the ticket has expired; repeat the request"));
        }
        Ok(permit)
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every length is known")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_key(seed: u8, user: &str, sites: &[&str]) -> TicketKey {
        let sites = SiteScope::Sites(sites.iter().map(|site| site.to_string()).collect());
        TicketKey::new(&SigningKey::from_seed([seed; 32]), user, &sites)
    }

    #[test]
    fn ticket_opens_only_unaltered_for_its_user_and_sites_until_it_expires() {
        let key = create_key(1, "ada", &["plant"]);
        let ticket = key.issue_ticket(1000, &5u8);
        assert_eq!(create_key(1, "ada", &["plant"]).open_ticket::<u8>(&ticket, 999).unwrap(), 5);
        assert!(key.open_ticket::<u8>(&ticket, 1000).unwrap_err().to_string().contains("expired"));
        for other in
            [create_key(2, "ada", &["plant"]), create_key(1, "bo", &["plant"]), create_key(1, "ada", &["depot"])]
        {
            assert!(other.open_ticket::<u8>(&ticket, 0).is_err());
        }
        for index in 0..ticket.len() {
            let mut altered = ticket.to_vec();
            altered[index] ^= 1;
            assert!(key.open_ticket::<u8>(&altered, 0).is_err() && key.open_ticket::<u8>(&ticket[..index], 0).is_err());
        }
    }
}
