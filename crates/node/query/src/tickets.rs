//! Tickets: what a plan permits its user to fetch, in a form that only nodes can make.
//!
//! No node keeps state about a plan, so any of them can continue it.

use aws_lc_rs::{constant_time, hmac};
use bytes::Bytes;
use cbb_api::parts::SectionReceipt;
use cbb_evidence::SiteScope;
use cbb_format::{Hash, SigningKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::QueryError;

/// The numbers of the two sections that follow those of the robots in a bundle.
pub(crate) const REGISTRY_INDEX: usize = 0;
pub(crate) const PROOFS_INDEX: usize = 1;
pub(crate) const FIRST_ROBOT_INDEX: usize = 2;
const RECEIPT_PURPOSE: &str = "receipt";

/// What a ticket permits.
pub(crate) trait Permit: Serialize + DeserializeOwned {
    /// Keeps a ticket from being read as one of another type.
    const PURPOSE: &'static str;
}

/// What all tickets of one plan share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PlanIdentity {
    pub(crate) id: u128,
    pub(crate) expires_at: i64,
}

/// Issues and checks the tickets and receipts of one user with one set of sites.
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
        Self(hmac::Key::new(hmac::HMAC_SHA256, &root.compute_tag("user", &encode(&(user, sites))).0))
    }

    fn compute_tag(&self, purpose: &str, message: &[u8]) -> Hash {
        let mut context = hmac::Context::with_key(&self.0);
        [purpose.as_bytes(), b"\0", message].into_iter().for_each(|part| context.update(part));
        Hash(context.sign().as_ref().try_into().expect("a tag has 32 bytes"))
    }

    pub(crate) fn issue_ticket<P: Permit>(&self, plan: PlanIdentity, permit: &P) -> Bytes {
        let body = encode(&(plan, permit));
        [&self.compute_tag(P::PURPOSE, &body).0, &body[..]].concat().into()
    }

    /// Returns the contents of `ticket`, if it is authentic and has not expired at `now`.
    pub(crate) fn open_ticket<P: Permit>(&self, ticket: &[u8], now: i64) -> Result<(PlanIdentity, P), QueryError> {
        let is_authentic = |(tag, body): &(&[u8; 32], &[u8])| is_equal(&self.compute_tag(P::PURPOSE, body).0, *tag);
        let contents = ticket.split_first_chunk().filter(is_authentic).and_then(|it| postcard::from_bytes(it.1).ok());
        let (plan, permit): (PlanIdentity, P) = contents.ok_or(QueryError::InvalidTicket(
            "the ticket is altered, was issued to another user or for other sites, or precedes a new recorder key",
        ))?;
        if now >= plan.expires_at {
            return Err(QueryError::InvalidTicket("the ticket has expired; repeat the request"));
        }
        Ok((plan, permit))
    }

    pub(crate) fn issue_receipt(&self, plan: PlanIdentity, index: usize, digest: Hash) -> SectionReceipt {
        SectionReceipt { index, digest, tag: self.compute_tag(RECEIPT_PURPOSE, &encode(&(plan, index, digest))) }
    }

    /// Returns the digests of `receipts`, if those are one for each of the `section_count` sections of `plan`.
    pub(crate) fn check_receipts(
        &self,
        plan: PlanIdentity,
        section_count: usize,
        receipts: &[SectionReceipt],
    ) -> Result<Vec<Hash>, QueryError> {
        let is_authentic =
            |it: &SectionReceipt| is_equal(&self.issue_receipt(plan, it.index, it.digest).tag.0, &it.tag.0);
        let mut indexes = Vec::from_iter(receipts.iter().map(|receipt| receipt.index));
        let has_order = indexes.ends_with(&[REGISTRY_INDEX, PROOFS_INDEX]);
        indexes.sort_unstable();
        if !has_order || !indexes.into_iter().eq(0..section_count) || !receipts.iter().all(is_authentic) {
            return Err(QueryError::InvalidTicket("the receipts are not those of each section of the export"));
        }
        Ok(receipts.iter().map(|receipt| receipt.digest).collect())
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every length is known")
}

fn is_equal(left: &[u8], right: &[u8]) -> bool {
    constant_time::verify_slices_are_equal(left, right).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAN: PlanIdentity = PlanIdentity { id: 7, expires_at: 1000 };

    impl Permit for u8 {
        const PURPOSE: &'static str = "first";
    }

    impl Permit for i8 {
        const PURPOSE: &'static str = "second";
    }

    fn create_key(seed: u8, user: &str, sites: &[&str]) -> TicketKey {
        let sites = SiteScope::Sites(sites.iter().map(|site| site.to_string()).collect());
        TicketKey::new(&SigningKey::from_seed([seed; 32]), user, &sites)
    }

    #[test]
    fn ticket_opens_only_unaltered_for_its_user_sites_and_purpose_until_it_expires() {
        let key = create_key(1, "ada", &["plant"]);
        let ticket = key.issue_ticket(PLAN, &5u8);
        assert_eq!(create_key(1, "ada", &["plant"]).open_ticket(&ticket, 999).unwrap(), (PLAN, 5u8));
        assert!(key.open_ticket::<u8>(&ticket, 1000).unwrap_err().to_string().contains("expired"));
        assert!(key.open_ticket::<i8>(&ticket, 0).is_err());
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

    #[test]
    fn manifest_needs_one_authentic_receipt_of_each_section() {
        let key = create_key(1, "ada", &[]);
        let issue = |indexes: &[usize]| {
            Vec::from_iter(indexes.iter().map(|&it| key.issue_receipt(PLAN, it, Hash([it as u8; 32]))))
        };
        assert_eq!(key.check_receipts(PLAN, 4, &issue(&[3, 2, 0, 1])).unwrap(), [3, 2, 0, 1].map(|it| Hash([it; 32])));
        for indexes in [&[2, 0, 1][..], &[2, 2, 0, 1], &[2, 3, 3, 0, 1], &[0, 1, 2, 3], &[]] {
            assert!(key.check_receipts(PLAN, 4, &issue(indexes)).is_err(), "{indexes:?}");
        }
        let mut receipts = issue(&[2, 3, 0, 1]);
        assert!(key.check_receipts(PlanIdentity { id: 8, ..PLAN }, 4, &receipts).is_err());
        receipts[0].digest = Hash::ZERO;
        assert!(key.check_receipts(PLAN, 4, &receipts).is_err());
    }
}
